# A shifted row was accepted from the file of rejected rows

- **Found by** an independent tester of the clients.
- **Symptoms:** `Doe, John` was stored as a name and a city.
- **Cause:** Among rejected rows, the surplus cell was usual.
- **Fix:** The row's `_error` keeps it rejected while it has that cell.
- **Cost:** After a correction in a spreadsheet, the user must empty `_error`.
- **Test:** `RowReaderTest.shiftedRowIsRejectedAgainInTheFileOfRejectedRows`.
