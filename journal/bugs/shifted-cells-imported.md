# Shifted cells were stored under the wrong fields

- **Found by** a second independent tester of the clients.
- **Symptoms:** After an unquoted comma, or a second header in another order.
- **Cause:** Surplus empty cells were allowed, and only an equal header was recognized.
- **Fix:** A row that is wider than the header and most first rows is rejected. A different header ends the import.
- **Cost:** None known.
- **Test:** `RowReaderTest.shiftedCellsAreRefused`.
