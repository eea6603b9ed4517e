# An export resumed from a dropped table's checkpoint

- **Found by** an independent tester of the clients.
- **Symptoms:** The file had the old records, and lacked new ones.
- **Cause:** The checkpoint named only the table.
- **Fix:** It has the creation ids of up to 100 of the last records, and the export starts over unless most remain.
- **Cost:** Like any long scan, a resumed export still has single records that were deleted or erased after it read them. An independent check agreed: such a record had left the cluster before its erasure, as in a finished export.
- **Test:** `TransferTest.interruptedImportAndExportResume`.
- **Since 0.3.0:** It has their state tags instead, so the export also starts over if most of them were edited.
