# `import --replace` reported a kept record as equal to its marked row

- **Found by** an independent tester of the operator's tools.
- **Symptom:** a row with `deleted_concurrently` was reported as `unchanged`, although its record was kept since. All values were right.
- **Cause:** `RowMerge` only planned the removal of the mark. A record gets it only at its creation, or from a concurrent delete.
- **Fix:** the import writes the row's values, lists the row as rejected with the cause, and exits with 2. It does not restore the mark: that takes a delete,
  which would also remove skipped fields, and an interrupted import would leave the record deleted.
- **Cost:** such a row is listed by every repetition, until a user deletes the record or removes the mark from the row.
- **Open:** the record does not become equal to its row. No import can fix that safely: an update can only remove the mark, and a delete and a creation are two
  writes. It needs a new replicated command, which was not tried. `ReimportedFileTest.replaceRestoresTheMarkOfAKeptRecord` is expected to fail.
- **Tests:** `RowMergeTest.replacementMarksAKeptRecordAgain`, which checks only the status, and `UneditedValuesTest.replaceRestoresValuesOfAKeptRecordAndReportsItsMissingMark`.
