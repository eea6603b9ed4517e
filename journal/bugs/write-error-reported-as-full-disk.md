# A failing disk was reported as full

- **Found by** an independent tester of the storage.
- **Symptom:** With 828 MiB free, a failed sync of a value file was repeated without end, and the status said `disk_full`.
- **Cause:** Any error counted as `ENOSPC` below 1 GiB, because the free space was read only after the unfinished files had been deleted.
- **Fix:** The writer reads the free space at the failure, and the threshold is 8 MiB.
- **Test:** `RocksErrorsTest.failedWriteMeansAFullDiskOnlyIfNoSpaceIsLeft`.
