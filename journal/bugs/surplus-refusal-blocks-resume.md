# The advice for surplus cells could not resume an import

- **Found by** an independent tester of the import's fixes.
- **Symptom:** After a malformed line was corrected, the file needed `--skip`, and the checkpoint refused that option.
- **Cause:** The [check of surplus cells](surplus-cell-hides-shift.md) ended at the malformed line, and the rows above it were written.
- **Fix:** A malformed line refuses such a file before any write.
- **Unchanged:** To resume from a checkpoint of 0.3.0, the irregular rows must be corrected instead.
- **Test:** `malformedLineAmongSurplusCellsLeavesNoCheckpoint`.
