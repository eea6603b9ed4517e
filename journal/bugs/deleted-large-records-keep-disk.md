# Deleting large records freed no space beside many small ones

- **Found by** an independent tester of the storage.
- **Symptom:** Value files of 57 MiB that held only garbage stayed on every node.
- **Cause:** The estimate of the garbage used the average size of all rows, and never reached the threshold of a sampling.
- **Fix:** Any write causes a sampling after 10 s, or after 200 times the last sampling's duration if that is longer.
- **Cost:** Up to 0.5% of a thread per shard that takes writes.
- **Test:** `ValueFilesTest.deletedLargeValuesAmongManySmallRowsAreCollected`.
