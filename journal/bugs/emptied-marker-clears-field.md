# An export that pandas had saved cleared the values `NA` and `NULL`

- **Found by** an independent tester of the clients.
- **Symptom:** Namibia's `NA` and an allergy `N/A` were removed, although nobody had edited the file.
- **Cause:** pandas reads those texts as missing even with `dtype=str`, and an emptied cell clears its field.
- **Fix:** Such a text has a trait. Its emptied cell is rejected if the row's quotes show that a program has saved it.
- **Cost:** Clearing such a cell in a spreadsheet is rejected too. An export of 0.3.0 lacks the trait, so it is checked only while the table has the exported value.
- **Test:** `DamagedExportTest.markersThatADataFrameHasEmptiedClearNoField`.
