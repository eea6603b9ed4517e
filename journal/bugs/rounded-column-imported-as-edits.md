# A column that a cell format had rounded was imported as edits

- **Found by** an independent tester of the clients.
- **Symptom:** A spreadsheet saved 36.62 as 36.6 in every row of an export. The import wrote the rounded numbers, and exited with 0.
- **Cause:** Each cell was checked alone, and one cell cannot tell a rounding from an edit.
- **Fix:** `RoundedColumns` reads a CSV export before the first write. It refuses the file if two cells of a column are roundings of their exported numbers, or one is beside a cell that has gained zeros, and no cell has more decimals.
  The exported number comes from the table, or else from a search of up to three more decimals in the row's digests. `--skip` and `--accept-rounding` decide.
- **Unchanged:** A single rounded cell without another sign is an edit, because correcting 38.54 to 38.5 gives the same bytes. So is a format on only a part of a column.
- **Cost:** A CSV export is parsed twice; that time is not measured. Two real corrections that remove a column's last finer decimals need the option.
- **Tests:** `ReimportedFileTest.columnThatAFormatHasRoundedChangesNoRecord`, `RoundedColumnTest`.
