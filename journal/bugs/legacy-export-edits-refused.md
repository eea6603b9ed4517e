# Ordinary edits of an export of 0.1.0 were rejected

- **Found by** a tester of the fix for [revived values](legacy-export-revives-replaced-value.md), which caused it.
- **Symptoms:** A row was rejected if it filled in one of several empty fields of `--fields`, or if a set or a text had changed in both the file and the table.
- **Cause:** A digest that matched neither the row nor the record counted as a replaced value. That included those of a selected field's name and of a whole set.
- **Fix:** The exported set is rebuilt from the elements that have a digest. Digests of values are keyed by record, so those that two records share are
  the selection's. A file of only one record lacks that evidence; there, text in a CSV column without a type is new, because an export types every column.
- **Cost:** Such a file of one record revives a removed text if it chooses that text from an exported conflict, in a column whose title has no type.
  This is open: `LegacyExportTest.resolvedConflictInAnUntypedColumnRevivesNoRemovedValue` is expected to fail. With the exported title, the row is rejected.
- **Open:** Two refusals remain, because the file and the record's values are the same as in a history where the edit revives a value. Only one digest differs, and
  testing it takes guessing a value or name that neither has.

  | File | Table | The unknown digest, in a real edit | In a revival |
  | --- | --- | --- | --- |
  | `closed` | `transferred` | The exported `open` | An exported conflict of `closed` and `open` |
  | One record, with a new `outcome` in JSON or a typed column | No `outcome` | The selected name `death_date` | An exported conflict of `outcome` |
- **Since 0.3.0:** Such a `_base` is [refused](../reimporting-exports.md) (`ImportedRowTest.rowWithAnInvalidContextOrAnEarlierBaseIsRejected`).
