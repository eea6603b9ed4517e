# A site said `purged` while a move kept an old table file

- **Found by** an independent tester of the storage.
- **Symptom:** An erased record stayed in a table file for the 40 to 58 s of a transfer.
- **Cause:** A RocksDB iterator keeps every file of its column family, even if it cannot read the erased values. The purge waited only for older snapshots and for value files.
- **Fix:** After its compactions, the purge waits until each table file in the directory is live or deleted.
- **Test:** `ValueFilesTest.purgeWaitsForACursorThatKeepsAnOldTableFile`.
