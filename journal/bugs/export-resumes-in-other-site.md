# An export resumed from another site's checkpoint

- **Found by** a second independent tester of the clients.
- **Symptoms:** It omitted records of the second site.
- **Cause:** The checkpoint named neither site nor cluster.
- **Fix:** It names both, and the export otherwise starts over.
- **Cost:** So does one with a checkpoint of 0.1.0.
- **Test:** `TransferTest.interruptedImportAndExportResume`.
