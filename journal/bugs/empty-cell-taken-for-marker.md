# A cell that was exported empty counted as an emptied marker

- **Found by** an independent tester of the import's fixes.
- **Symptom:** A row whose `NA` or `null` was in `_extra` was rejected with `--missing NA`, or after clearing that field.
- **Cause:** The [check of markers](emptied-marker-clears-field.md) did not know where the export had put the value.
- **Fix:** `_base` has a digest for each value of another type than its column, and the check skips those.
- **Cost:** 8 characters for each such value. An export of 0.3.0 lacks the digest, so such a row is still rejected.
- **Test:** `cellThatWasExportedEmptyHasLostNoMarker`.
