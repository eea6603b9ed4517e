# Dropped tables made the list of tables time out

- **Found by** an independent tester of resource limits.
- **Symptom:** After 2,000 drops, the list took 77 s, and `curie verify` failed.
- **Cause:** Each dropped table was scanned after the previous one, with its own refresh of the catalog. Its marker and definitions were never removed.
- **Fix:** One read asks each partition which tables have rows, and only the dropped ones among those are scanned.
  Shards no longer maintain a dropped table's indexes, each of which took a share of the posting buffer and of every write.
  **Still open:** the marker and the definitions stay in each shard's copy of the catalog.
- **Failed attempt:** Commit 9908ed9b deleted the definitions 3 minutes after all sites had the drop, and a rejoin declared them again. An independent tester restored
  a cut-off site from an older backup, whose later writes then vanished with the table. A backup of any age can do that, so the attempt was undone.
- **Cost:** If a write brings the table back, its queries get `index_building` until the indexes are built again.
- **Test:** `CatalogTest.listOfTablesChecksDroppedOnesTogether`, `listOfTablesScansOnlyTheDroppedOnesWithRows` and `shardsMaintainNoIndexOfADroppedTableUntilAWriteBringsItBack`; `droppedTableIsForgotten` is expected to fail.
