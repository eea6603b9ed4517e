# A line break in a title shifted all columns

- **Found by** a second independent tester of the clients.
- **Symptoms:** Records got another column's value as their key.
- **Cause:** The header's second line was taken for the header.
- **Fix:** The search compares parsed rows.
- **Cost:** None known.
- **Test:** `RowReaderTest.lineBreakInTitleDoesNotShiftColumns`.
