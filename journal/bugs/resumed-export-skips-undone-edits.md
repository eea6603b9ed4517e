# A resumed import of an export skipped edits that the table had lost

- **Found by** an independent tester of the clients.
- **Symptoms:** An interrupted import of an edited export was undone by `--replace` or a restore. Its repetition resumed and exited with 0, and about 6,000 records lacked their edit.
- **Cause:** The [checkpoint](checkpoint-of-other-target.md) had no hashes for a merged row, which need not equal its record. Its sample also counted unchanged rows, and ignored removals.
- **Fix:** The sample has the last rows that were written, with the values that they wrote and the fields that they cleared.
- **Failed attempt:** Hashing unedited fields too, and accepting any value of a conflict, refused valid checkpoints and missed undone resolutions, as a tester found (`RowEffectTest`).
- **Cost:** If few rows were written, few later edits suffice to refuse the checkpoint. A restore to a point among the last 50 written rows still goes unnoticed.
- **Test:** `TransferTest.resumedImportOfAnExportNeedsItsEarlierEdits`.
