# Rejected rows of a windows-1252 file were garbled

- **Found by** an independent tester of the clients.
- **Symptoms:** Importing them with the same options stored `MÃ¼ller`.
- **Cause:** They were written as UTF-8, and read with `--encoding`.
- **Fix:** Such a file starts with a byte order mark, which overrides `--encoding`.
- **Cost:** None known.
- **Test:** `ImportedRowTest.rejectedRowsKeepTheirTextWithTheSameEncodingOption`.
