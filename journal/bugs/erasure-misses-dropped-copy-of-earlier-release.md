# An erasure was `purged` while a dropped copy by an earlier release had the values

- **Found by** an independent tester of the storage.
- **Symptom:** After `restore-table` under 0.2.0, an upgrade and a drop of the copy, `curie erase` exited with 0 while value files or the copy's history had the record. `possible_copies` lacked the dropped table, and `declare-origin` refused its name. An erasure in a dropped source checked no possible copy at all.
- **Cause:** The shards' catalog omits the definitions of dropped tables, and only the definition says that an earlier release declared a name.
- **Fix:** That catalog lists the names of the dropped tables that an earlier release declared. They count as possible copies and as sources, and `declare-origin` accepts them.
- **Cost:** Every shard holds those names, a set that does not grow with new tables. After a change of the catalog, its replica reads one more record for each dropped table. An erasure in an earlier release's table also checks each such name until its origin is declared.
- **Tests:** `ReleasedBackupTest.erasureChecksTheHistoryOfADroppedTableOfAnEarlierRelease`, `erasureInADroppedTableOfAnEarlierReleaseChecksItsCopy`.
