# An unedited export that a spreadsheet had saved overwrote values

- **Found by** an independent tester of the clients.
- **Symptoms:** `3/4` became a date, and `(5)` became -5.
- **Cause:** Only listed conversions were rejected.
- **Fix:** `SpreadsheetConversions` suspects every number, date or time in place of a text with a digit, unless it provably has another value. The
  first version failed with LibreOffice Calc in three cases: 0.125 became 125 in German, 0.30000000000000004 became 0.3, and a blank was dropped. Now
  none of 177 probe records changes with its English, German or French CSV settings.
  An independent tester then found five-digit years, times that overflow, long texts, and a conflict's values in another encoding. These are rejected too.
  Thousands of random texts later showed years of three digits, and years, hours and minutes that LibreOffice wraps at 65,536. Since those are rejected,
  none of 9,358 records from a new seed changes with its English or German settings. Another tester added mixed fractions, `62:35.70` and `0:04 AM`.
- **Cost:** Some real edits are rejected. Another cluster needs [another check](converted-cells-in-another-cluster.md). Speed is
  unmeasured.
- **Test:** `EditedCellsTest.reformattedCellIsRejected`.
