# `--missing` removed an unedited value of a CSV export

- **Found by** an independent tester of the clients.
- **Symptoms:** With the ages 31, 47 and `unknown`, an unedited export that was imported with `--missing unknown` removed the third.
- **Cause:** A value of another type than its column is in `_extra`, and [the earlier fix](column-options-edit-export.md) covered only cells.
- **Fix:** The unconverted values of `_extra` are compared with the baseline too, unless a cell replaces them.
- **Cost:** None known. An unedited value that `--type` cannot read still rejects its row.
- **Test:** `ImportedRowTest.missingMarkerKeepsAnUneditedValueOfAnotherType`.
