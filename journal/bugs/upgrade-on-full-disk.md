# A node with a full disk exited at its upgrade

- **Found by** a developer, on real processes, from an independent tester's lead about the index migration. That migration was not the cause: it waits for space.
- **Symptom:** the first start of the new release ended with `No space left on device`.
- **Cause:** the node rewrote its `identity` file before it released its `reserve` file.
- **Fix:** it releases the reserve, or waits for space, as soon as it has locked the directory.
- **Cost:** none.
- **Test:** `FullDiskTest.nodeWritesItsIdentityOnAFullDisk`.
