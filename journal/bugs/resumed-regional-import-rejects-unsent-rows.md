# A resumed import with a regional token rejected thousands of unsent rows

- **Found by** an independent tester of access control.
- **Symptoms:** After a crash, 2,000 rows were rejected as possibly deleted, although nobody else had written.
- **Cause:** `ChangedKeys` gave up at the first alias in the feed, and the import's own writes have aliases.
- **Fix:** It takes each key from the change's record. A change in another region arrives as an alias without a record, like the deletion of an imported row. So the preview of an uncertain row returns its key's alias, for the import's cursor. Only rows that the token may write get one, which it could also learn by writing them, and only if the cursor's secret is that of the table.
- **Cost:** The request 42 and the response 41. During a rotation of the secret, or if a user's groups read more records than they write, there are no aliases, and such a change still makes all uncertain rows count as changed.
- **Tests:** `ResumedImportTest.resumeWithARegionalTokenWritesTheUnsentRows`, `resumeWithARegionalTokenIgnoresOtherRegions`, `resumeWithARegionalTokenRevivesNoDeletedRecord`, and `RestrictedAccessTest.previewGivesAliasesOnlyForWritableKeysOfTheCursorsTable`.
