# An edit in a string column was rejected as a lost type

- **Found by** an independent tester of the import's fixes.
- **Symptom:** Digits that replaced a number in `_extra` were rejected, although the header was unchanged.
- **Cause:** The [check of types](untyped-title-rewrites-cells.md) took the value's type for the column's.
- **Fix:** It skips a [cell that was exported empty](empty-cell-taken-for-marker.md). An export of 0.3.0 still needs `--type`.
- **Test:** `stringReplacesANumberInAStringColumn`.
