# A resumed import with a regional token rejected thousands of unsent rows

- **Found by** an independent tester of access control.
- **Symptoms:** After a crash, 2,000 rows were rejected as possibly deleted, although nobody else had written.
- **Cause:** `ChangedKeys` gave up at the first alias in the feed, and the import's own writes have aliases.
- **Fix:** It takes each key from the change's record, and gives up only at an alias without a record.
- **Cost:** The fix is partial. A change in another region also arrives as an alias without a record, and the token cannot tell it from the deletion of an imported row. `resumeWithARegionalTokenIgnoresOtherRegions` shows that.
- **Test:** `ResumedImportTest.resumeWithARegionalTokenWritesTheUnsentRows`.
