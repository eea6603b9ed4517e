# A pipe's last row of totals became a record

- **Found by** a tester of the check for truncated pipes.
- **Symptoms:** A pipe ended with `Total,7` and no line end. The error said to empty the row's `_error` once it is complete, which stored the record `Total`.
- **Cause:** The error for a truncated row hid the one for a row of totals.
- **Fix:** The error names both causes.
- **Test:** `ReimportedFileTest.pipedTotalWithoutALineEndIsReportedAsATotal`.
