# Dropped tables made the list of tables time out

- **Found by** an independent tester of resource limits.
- **Symptom:** After 2,000 drops, the list took 77 s, and `curie verify` failed.
- **Cause:** Each dropped table was scanned after the previous one, with its own refresh of the catalog. Its marker and definitions were never removed.
- **Fix:** They are scanned 64 at a time, with one refresh: 0.7 s with 12 partitions (one run). `DroppedTableCleaner` then deletes the records of a table whose drop all sites
  had 3 minutes earlier, and which is still empty with all their writes. A rejoin declares such a table again if its salvage brings records.
- **Failed attempt:** Commit 9908ed9b deleted the definitions 3 minutes after all sites had the drop, and a rejoin declared them again. An independent tester restored
  a cut-off site from an older backup, whose later writes then vanished with the table. A backup of any age can do that, so the attempt was undone.
- **Cost:** One read per definition of a dropped table in each round. Nothing is forgotten while a site is cut off. If a rejoin is killed between declaring a table and its
  indexes, those must be declared by hand, as after a salvage that lacks partition 0.
- **Tests:** `CatalogTest.listOfTablesChecksDroppedOnesTogether` and `droppedTableIsForgotten`, `DefinitionOrderTest.droppedTableIsForgottenOnlyIfAllSitesLeftItEmpty`, `BackupCatalogTest`.
