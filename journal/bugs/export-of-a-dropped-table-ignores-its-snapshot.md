# An export refused a table that only its snapshot had

- **Found by** an independent tester of the fixes of queries and feeds, before their release.
- **Symptom:** `curie export --snapshot` got `unknown_table` after the table's drop.
- **Cause:** it looked for the table in the current catalog first.
- **Fix:** with a given snapshot, the first scan decides.
- **Cost:** none.
- **Test:** `SnapshotCommandsTest.exportReadsATableThatWasDroppedAfterItsSnapshot`.
