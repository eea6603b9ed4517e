# `restore-table` dropped the shared members of a hidden object

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** Keeping the hidden object of the copy lost 5 MiB of members.
- **Cause:** The command copied the record as a read renders it, with large conflicts abbreviated.
- **Fix:** It copies the unabbreviated content. A record of over 512 KiB with a conflict is copied by repeating the writes that its entries come from
  (`WriteReplay`), so an object that has grown past 16 MiB needs no larger request.
- **Cost:** A small copy stores shared members once per object. A large one takes one more read.
- **Test:** `ResolutionTest.contentRepeatsLargeSharedMembersInEachObject`, `CopyStepsTest`, `RecoveryTest.conflictingObjectLargerThanARequestIsCopied`
