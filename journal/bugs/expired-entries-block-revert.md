# Expired entries of a job name kept its later writes from being reverted

- **Found by:** an independent tester of the reverts.
- **Symptom:** A record was not reverted while one of the job's entries had expired but was still stored, which is every day for a nightly job. In a table that was created again, a complete revert failed for 366 days if the dropped table had a job of that name.
- **Cause:** The planner refused such a record, and also one whose earlier revert had read a write that has since expired. The index of expired jobs had no generation.
- **Fix:** The planner omits the job's expired entries, and the revert ends with `not_found` as it does after their removal. It also omits what such an earlier revert has observed, and undoes the rest. The index holds the table's generation.
- **Cost:** In a table that was created again, the index row of a job's write has one more byte.
- **Tests:** `HistoryLifetimeTest.revertUndoesTheRestOfAJobWhoseExpiredEntryIsStillStored`, `expiredJobOfADroppedTableFailsNoRevert`, `RevertExpiryTest.undoesTheWritesAfterARevertWhoseOldestWriteHasExpired`.
