# Which CSV rows are no records

## Problem

Saved spreadsheets have titles, repeated headers, totals and notes. `HeaderSearch`, `RepeatedHeaders` and `SummaryRows` infer them, in about 750 lines that grew by one case
for each bug. When they could not decide, the user had to edit the file, or pass an unrelated option.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Options alone: line 1 is the header, and every other row a record | A forgotten option stores a total or a second header as a patient, with exit code 0. |
| Options, and coarse checks that refuse every doubtful file | A form that exports a selected checkbox as its column's title, or a report with a title row, would no longer import. Most of the code tells these from the doubtful ones. |
| Options that decide, and the existing checks where none is given | Ordinary files import as before, and each refusal names an option. No check could be deleted. |

## Decision

`--header-row` replaces the search for the header, and `--single-header` the check for later ones. `--skip-footer` drops rows, but the rest are still checked, so a count that is
too low stores no total. A repeated header is skipped only if it is exact: `Fever,Cough` below `fever,cough` may be two checkboxes, and was dropped silently.

A file of rejected rows is imported with the same options, but has neither titles nor a footer. It is recognized by its name, or by a filled `_error`.

A black-box test found two inputs whose records `--skip-footer` dropped with exit code 0: such a file, renamed and with all errors emptied, and a pipe whose producer was interrupted.
Neither can be told from an input with a footer, and importing the rows could store a total, so they are rejected.

## Check

A sample file was saved in 65 variants, such as with other separators, titles and totals, and read with a key column and with generated keys. The options changed no result.
The run found one silent misreading: with generated keys, a row of units that held only a dash became a record. It is now rejected.
The tests are `RowOptionsTest`, `ReimportedFileTest.lastRowsOfATruncatedPipeAreNoFooter` and `RowReaderTest.onlyAnExactRepeatOfTheHeaderIsSkipped`.
