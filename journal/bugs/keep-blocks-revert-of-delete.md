# A concurrent keep left a reverted record marked

- **Found by** an independent tester of the core.
- **Symptom:** A job deleted a record while a user sent `keep` in another site. The revert restored the fields, but left `deleted_concurrently`.
- **Cause:** The keep counted as a replacement of the record's existence, which blocked the revert from restoring its creation.
- **Fix:** A keep blocks nothing.
- **Test:** `MarkRevertTest.keepThatIsConcurrentWithTheJobsDeleteLeavesNoMark`.
