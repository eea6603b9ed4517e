# Deleting a spool freed no disk space

- **Found by** an independent tester of the storage.
- **Symptom:** With one node down, the two others deleted their spools at the limit of a full disk, and still refused writes for minutes.
- **Cause:** The deletion was only buffered, and nothing requested a checkpoint or a compaction.
- **Fix:** `SpoolSpace` requests both, and compacts again if a snapshot of the store kept the chunks. A new transfer waits for that checkpoint, because its snapshot would keep them too. Spools also stop at the free space that their compaction needs.
- **Cost:** The whole bound of 1.5 GiB per shard needs about twice as much free space.
- **Test:** `LagSpoolsTest.deletedSpoolLeavesTheFiles`, `spoolLeavesRoomForItsCompaction`.
