# Line breaks in cells made the first record the header

- **Found by** an independent tester of the clients.
- **Symptoms:** With `--generate-keys`, its values became the field names.
- **Cause:** The header search compared physical lines.
- **Fix:** It compares parsed rows.
- **Cost:** None known.
- **Test:** `RowReaderTest.lineBreaksInCellsDoNotDisplaceTheHeader`.
