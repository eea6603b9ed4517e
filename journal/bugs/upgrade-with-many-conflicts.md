# An upgrade with many conflicts ran out of heap

- **Found by** an independent tester of upgrades.
- **Symptom:** With 20,000 conflicting records and 8 indexes, no node started with 256 MiB of heap.
- **Cause:** The migration added all postings in one loop, with no checkpoint.
- **Fix:** `IndexMigration` checkpoints its position after each 8 MiB. It ends before the log's replay. Running it beside writes was rejected:
  every change and query would have had to know whether it had passed their keys.
- **Cost:** The first start after an upgrade reads all records. Not measured at scale.
- **Test:** `IndexMigrationTest`, and `UpgradeDuringHealTest` for disks with prepared records.
