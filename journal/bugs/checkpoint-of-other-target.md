# An import resumed from the checkpoint of a dropped table or another cluster

- **Found by** an independent tester of the clients.
- **Symptoms:** It skipped the first rows and counted them as created.
- **Cause:** The checkpoint had only the names of the site and table.
- **Fix:** it also identifies the cluster, and is refused if the table lacks most of the last 100 accepted rows. A first fix compared only keys,
  which an independent tester defeated by refilling the table.
- **Cost:** checkpoints contain keys and hashes of values. One is also refused if most of those records were edited. Those of 0.1.0 resume unchecked.
- **Test:** `TransferTest.resumedImportUndoesNoLaterEditAndNeedsItsOwnTable`.
