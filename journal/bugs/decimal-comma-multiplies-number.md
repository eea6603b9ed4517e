# A decimal comma turned 3.125 into 3125

- **Found by** an independent tester of the clients.
- **Symptoms:** An export that was saved with decimal commas was imported without an error.
- **Cause:** The exported type `number(.)` reads a comma as a thousands separator.
- **Fix:** A comma in an exported number column is rejected unless `--type` declares its meaning.
- **Cost:** None known.
- **Test:** `EditedCellsTest.commaInExportedNumberIsRejected`.
