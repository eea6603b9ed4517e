# The damaged salvage of a running site blocked a rejoin

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** `site rejoin` failed on a missing file of a salvage that it would have skipped.
- **Cause.** It verified all salvages before it chose among them. It also counted the missing partitions and the estimates of skipped ones.
- **Fix.** It verifies an incarnation's salvages just before it fences that incarnation, and before any merge.
- **Cost.** Damage in another site's salvage shows only after the first fence.
- **Test.** `BackupWriterTest.damagedSalvageBlocksARejoinUnlessItsSiteRuns`.
