# A snapshot took a full node below its reserve

- **Found by** an independent tester of full disks.
- **Symptom.** The node fell to 86 MiB free instead of 128. A larger heap could have filled the disk.
- **Cause.** The free space was checked for each chunk, but whole write buffers reached the disk later.
- **Fix.** On a full disk, a sixteenth of a buffer starts a checkpoint, and the snapshot waits for it. That is at most 12 MiB per shard.
- **Cost.** Such a snapshot is slower; that was not measured.
- **Test.** `GroupHostTest.snapshotUsesTheReserveInSmallCheckpoints`.
