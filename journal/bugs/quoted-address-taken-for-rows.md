# A quoted address or dated note counted as joined rows

- **Found by** an independent tester of the import's fixes.
- **Symptom:** Valid CSV was rejected if each line of a cell had as many commas as a row.
- **Cause:** The [check of stray quotes](stray-quotes-join-rows.md) accepted three such lines, or any word with a digit, as evidence.
- **Fix:** Unless tabs separate the cells, all lines must have ids that differ only in digits, and no space after a separator.
- **Cost:** Stray quotes again join rows without such ids. Those are valid CSV that equals a note, so the second test is expected to fail.
- **Test:** `quotedCellWithLineBreaksIsImported`, `rowsWithoutIdsBetweenStrayQuotesAreRejected`.
