# The collector's heap grew with the number of values

- **Found by** an independent tester of the storage, in the code. Real nodes with 256 MiB survived 700,000 values in one file; a store with 28 MiB did not survive 240,000.
- **Symptom:** A purge of values that compress well ended with `OutOfMemoryError`. It also ignored the interrupt of a stop while it scanned and redirected rows.
- **Cause:** It held several objects for each value of up to 128 MB of files.
- **Fix:** It keeps one bit for each value, and finds the moves in a second pass over the encoded indexes of the sources and the outputs. Each loop checks for an interrupt.
- **Cost:** Each index is read once more; not measured.
- **Tests:** `ValueCollectorMemoryTest`, `ValueFilesTest.collectionThatRocksDbRefusesLeavesNoCopy`.
