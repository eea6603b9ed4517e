# A damaged shard never collected garbage, and a zeroed trailer passed its checksum

- **Found by** a developer's review. The test of the first bug found the second.
- **Symptoms:** The value files of a damaged shard only grew, in a site of one node for good. A value file whose last sector was zeroed halted its node with `NoSuchElementException`, which leaves no marker, so it was never repaired. A purge would have taken that file for empty.
- **Causes:** The collector was stopped, so that it could not read the bad block. A trailer of zeros describes an empty index, whose CRC-32C is 0.
- **Fix:** On a damaged shard, and in a salvage, the collector omits each file that it fails to read. An empty index counts as corrupt.
- **Test:** `ValueFilesTest.collectionOfADamagedStoreOmitsOnlyTheDamagedFile`.
