# Another cluster imported cells that a spreadsheet had converted

- **Found by** the developer of the check for converted cells.
- **Symptoms:** `02134` was stored as `2134`.
- **Cause:** The digests in `_base` need the exporting cluster's secret.
- **Fix:** An export quotes every filled cell but `_base`, which no CSV writer reproduces. A row whose digests cannot be tested is rejected unless it
  still has those quotes. Digests without a secret were not used: they would let anybody test guesses of a column that was removed from the file.
- **Cost:** A saved file needs an empty `_base` in another cluster, even if no cell changed. Files of earlier releases quote all cells, so a program
  that does the same goes unnoticed.
- **Test:** `EditedCellsTest.convertedCellIsRejectedInAnotherCluster`, `ImportedRowTest.rowWithUncheckableCellsIsImportedOnlyAsItWasExported`.
