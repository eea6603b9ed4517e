# A restart ran out of heap in the replay

- **Found by** an independent tester of disk faults.
- **Symptom:** After 4 s of overwrites and a restart, all three nodes ran out of 256 MiB of heap at every start.
- **Cause:** Only a full write buffer expedited a checkpoint, and overwrites grow the log but not the buffer. Recovery held the whole log twice.
- **Fix:** The log's size expedites a running checkpoint, and then holds back new entries. A first version stopped applying instead, which delayed reads in `SlowStoreTest`.
  Recovery holds one segment at a time. `LogReplay` first recovers the Raft states
  without the commands, and then applies those as it reads them again. One pass would apply entries before their group's final state is known.
  The bound alone would have left existing disks unable to start.
- **Cost:** A long log is read three times, and applied before the node listens. Not measured.
- **Test:** `LogBoundsTest.replayOfLongLogRetainsOnlyItsEnd` and `logBehindStalledCheckpointIsBounded`.
