# A repeated header or a total became a record

- **Found by** an independent tester of the clients.
- **Symptoms:** Concatenated files gave a record `case_id`.
- **Cause:** The second header had a byte order mark. `Sum` and `Total cases` were not known as totals.
- **Fix:** Headers are compared without padding and quotes, and the pattern of totals is wider.
- **Cost:** None known.
- **Test:** `RowReaderTest.headerOfConcatenatedFileIsSkipped`.
