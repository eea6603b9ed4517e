# `restore-table` dropped the shared members of a hidden object

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** Keeping the hidden object of the copy lost 5 MiB of members.
- **Cause:** The command copied the record as a read renders it, with large conflicts abbreviated.
- **Fix:** It copies the unabbreviated content. A conflicting object of over 16 MiB is still rejected, with exit code 1: it must be one write.
- **Cost:** The copy stores shared members once per object.
- **Test:** `ResolutionTest.contentRepeatsLargeSharedMembersInEachObject`
