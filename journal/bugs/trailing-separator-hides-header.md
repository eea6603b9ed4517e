# Trailing separators made the first record the header

- **Found by** a second independent tester of the clients.
- **Symptoms:** With `--generate-keys`, its values became the field names.
- **Cause:** The header had to be as wide as most rows.
- **Fix:** The file is refused if a skipped row is as full as the chosen header.
- **Cost:** The user must name one column.
- **Test:** `RowReaderTest.trailingSeparatorsDoNotDisplaceTheHeader`.
