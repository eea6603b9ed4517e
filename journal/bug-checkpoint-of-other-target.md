# An import resumed from the checkpoint of a dropped table or another cluster

- **Found by** an independent tester of the clients.
- **Symptoms:** It skipped the first rows and counted them as created.
- **Cause:** The checkpoint had only the names of the site and table.
- **Fix:** It also identifies the cluster and holds the last 100 accepted keys. It is refused if most of them are absent.
- **Cost:** Checkpoints contain keys. Tables have no identity, so one that was dropped and refilled with the same keys passes. Checkpoints of 0.1.0
  resume unchecked.
- **Test:** `TransferTest.resumedImportUndoesNoLaterEditAndNeedsItsOwnTable`.
