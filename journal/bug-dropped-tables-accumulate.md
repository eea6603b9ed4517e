# Dropped tables made the list of tables time out

- **Found by** an independent tester of resource limits.
- **Symptom:** After 2,000 drops, the list took 77 s, and `curie verify` failed.
- **Cause:** Each dropped table was scanned after the previous one, with its own refresh of the catalog. Its marker and definitions were never removed.
- **Fix:** They are scanned 64 at a time, with one refresh: 0.7 s with 12 partitions (one run).
  **Still open:** a marker is never removed.
- **Failed attempt:** Commit 9908ed9b deleted the definitions 3 minutes after all sites had the drop, and a rejoin declared them again. An independent tester restored
  a cut-off site from an older backup, whose later writes then vanished with the table. A backup of any age can do that, so the attempt was undone.
- **Cost:** None.
- **Test:** `CatalogTest.listOfTablesChecksDroppedOnesTogether`; `droppedTableIsForgotten` is expected to fail.
