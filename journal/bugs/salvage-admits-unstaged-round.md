# A salvage admitted a catch-up round that it lacked

- **Found by** a review of the code.
- **Symptom:** a deposed leader that had staged only an earlier round applied the admission of a later one, and the entries after it, although none of them could have
  committed. Only a unit test shows it; no wrong record was seen on real processes.
- **Cause:** the check for such entries compared the catch-up's id, but not the round's pin.
- **Fix:** it compares both, so the salvage ends before that entry.
- **Cost:** none.
- **Test:** `PartitionStateTest.salvageAdmitsOnlyTheStagedRound`.
