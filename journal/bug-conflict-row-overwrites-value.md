# A row with a conflict replaced a live value

- **Found by** an independent tester who followed leads from the code.
- **Symptoms:** A resumed import or `restore-table` replaced `deceased` by the row's conflict.
- **Cause:** Any stored value counted as a partly written conflict.
- **Fix:** `restore-table` completes a conflict only if the stored values are among the row's, and are not just the displayed one. An import never
  does: a partial conflict cannot be told from a resolved one.
- **Cost:** After a crash, an import rejects the rows whose conflicts it was writing; they need `--replace`.
- **Test:** `TransferTest.restoredConflictReplacesNoLiveValue`.
