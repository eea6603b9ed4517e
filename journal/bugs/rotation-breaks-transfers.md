# A secret's rotation stopped an export and weakened an import

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** A resumed export failed at each repetition. One older row let a lagging site accept its whole batch.
- **Cause:** Cursors and versions are signed.
- **Fix:** The export starts over, and the import waits for its newest version alone.
- **Cost:** A file from before the rotation is still not checked for a lagging site.
- **Test:** `TransferTest.interruptedImportAndExportResume`, `ImportedRowTest.siteThatLacksTheExportedValuesRefusesTheFile`; both with damaged
  signatures.
