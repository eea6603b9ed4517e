# A copied conflict was too large to read

- **Found by:** `TransferTest`, in a run of the whole suite.
- **Symptom:** After `restore-table`, a multi-get of a conflict whose two objects share 5 MB got `too_large`, although the original was readable.
- **Cause:** The fix that stopped dropping shared members wrote them into each object, where no read abbreviates them.
- **Fix:** If they would repeat more than 4 MiB, the copy writes common members once, with dotted names. A repeated restore compares with the abbreviated read.
- **Cost:** One more update for such a conflict.
- **Tests:** `TransferTest.tableRestoreCopiesRecordsThatMergeMadeOversized`.
