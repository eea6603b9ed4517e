# `import --replace` does not undo a `keep`

- **Found by** an independent tester of the operator's tools.
- **Symptom:** a row with `deleted_concurrently` is reported as `unchanged`, although its record was kept since. All values are right.
- **Cause:** `RowMerge` only plans the removal of the mark. A record gets it only at its creation, or from a concurrent delete.
- **Fix:** none yet. Deleting and recreating the record would mark it, but an interrupted import would leave it deleted; that was not tried.
- **Test:** `RowMergeTest.replacementMarksAKeptRecordAgain`, expected to fail.
