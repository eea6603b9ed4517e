# `import --replace` reported a kept record as equal to its marked row

- **Found by** an independent tester of the operator's tools.
- **Symptom:** a row with `deleted_concurrently` was reported as `unchanged`, although its record was kept since. All values were right.
- **Cause:** the command only planned the removal of the mark. A record gets it only at its creation, or from a concurrent delete.
- **First fix:** 0.2.0 wrote the values and listed the row as rejected. A delete and a creation would also have removed skipped fields, and were not atomic.
- **Fix:** the [import mutation](../reimporting-exports.md) removes the record's existence entries, as a concurrent delete would.
- **Tests:** `ReimportedFileTest.replaceRestoresTheMarkOfAKeptRecord` and `UneditedValuesTest.replaceRestoresValuesAndMarkOfAKeptRecord`.
