# A row with a conflict replaced a live value

- **Found by** an independent tester who followed leads from the code.
- **Symptoms:** A resumed import or `restore-table` replaced `deceased` by the row's conflict.
- **Cause:** Any stored value counted as a partly written conflict.
- **Fix:** a conflict is completed only if the stored values are among the row's, and are not just the displayed one. A first fix let imports reject
  such rows; an independent tester showed that a crash then left 1,500 records with only a hidden value.
- **Cost:** a conflict that was resolved to a hidden value needed [another fix](resumed-import-restores-conflict.md).
- **Test:** `TransferTest.restoredConflictReplacesNoLiveValue`.
