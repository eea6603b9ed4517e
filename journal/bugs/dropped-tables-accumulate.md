# Dropped tables made the list of tables time out

- **Found by** an independent tester of resource limits.
- **Symptom:** After 2,000 drops, the list took 77 s, and `curie verify` failed.
- **Cause:** Each dropped table was scanned after the previous one, with its own refresh of the catalog. Its marker and definitions were never removed.
- **Fix:** One read asks each partition which tables have rows, and only the dropped ones among those are scanned.
  Shards no longer maintain a dropped table's indexes, each of which took a share of the posting buffer and of every write.
  The shards' copies of the catalog now omit a dropped table. Its records stay in the system table, and a request that names an unknown table reads them from there (`SystemTableReader`).
  So nothing is deleted or written, and no site has to agree.
- **What must stay:** The records in the system table, on the disks of one partition. A restored site of any age can write to the table, and its heal would apply their deletion, so that write would return without its indexes, types and history.
  Each shard also keeps one mark for each `restore-table` copy, with its former writes, because an erasure's status names dropped copies even while the system table is unavailable.
- **Failed attempt:** Commit 9908ed9b deleted the definitions 3 minutes after all sites had the drop, and a rejoin declared them again. An independent tester restored
  a cut-off site from an older backup, whose later writes then vanished with the table. A backup of any age can do that, so the attempt was undone.
- **Cost:** If a write brings the table back, its queries get `index_building` until the indexes are built again. Once any table is dropped, a request for an unknown name takes a further read of the system partition.
- **Test:** `CatalogTest.listOfTablesChecksDroppedOnesTogether`, `listOfTablesScansOnlyTheDroppedOnesWithRows`, `shardsMaintainNoIndexOfADroppedTableUntilAWriteBringsItBack`, `droppedTableIsForgotten` and `catalogDoesNotGrowWithDroppedTables`.
