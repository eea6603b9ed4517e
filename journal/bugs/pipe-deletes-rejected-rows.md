# A piped import deleted the rejected rows of the previous one

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** The only copy of those rows was gone.
- **Cause:** All pipes into a table shared one file name.
- **Fix:** Each reserves an unused name.
- **Cost:** A killed import can leave an empty file.
- **Test:** `ImportedRowTest.pipedImportKeepsRejectedRowsOfEarlierOne`.
