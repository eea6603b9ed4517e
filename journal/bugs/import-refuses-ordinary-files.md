# An import refused ordinary files that 0.3.0 had read

- **Found by** an independent tester of import and export.
- **Symptoms:** Lists in cells and titles such as `temp:number(,)` counted as a second separator, titles such as `COVID-19` as records, a record with `NA` as a header, and a last record `Other` or `Max` as statistics.
- **Cause:** The checks for a misread layout took weak evidence as enough.
- **Fix:** A separator inside a type does not count. A line that splits like all rows is a title only if a space follows its separator. A sparse line that starts with a label, a year or another word than the ids is a title. Missing-value markers and punctuation are no column titles. `Other` and `Unknown` are categories, and `Max` or `Min` below names must have a column's extreme.
- **Cost:** None.
- **Test:** `AmbiguousLayoutTest.ordinaryFileIsReadCompletely`, `extremeBelowNamesIsRejected`.
