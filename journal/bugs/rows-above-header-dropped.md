# Records above the header of a sorted file were dropped

- **Found by** an independent tester of the clients.
- **Symptoms:** After `sort` had moved a CSV file's header to line 9, an import skipped the first 8 records and exited with 0.
- **Cause:** Every line above a header with the named key column counted as a title.
- **Fix:** The import refuses the file if such a line has the form of one of the first records: the same cells are blank, and the same have digits. Blanks may differ if three other cells agree.
- **Cost:** A title with that form must be deleted. A record that resembles none of the first 20 rows still counts as a title.
- **Test:** `RowReaderTest.recordAboveTheHeaderIsRefused`.
