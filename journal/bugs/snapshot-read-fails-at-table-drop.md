# A snapshot's reads failed while another site's drop arrived

- **Found by** an independent tester of the fixes of queries and feeds, before their release.
- **Symptom:** gets and scans got `unknown_table` for a moment.
- **Cause:** the cached catalog had the table, so the snapshot's own was not read. The refresh that followed brought the drop.
- **Fix:** the read keeps the copy that has the table.
- **Cost:** none.
- **Test:** `IndexReplacementTest.snapshotReadsSucceedWhileAnotherSitesDropArrives`.
