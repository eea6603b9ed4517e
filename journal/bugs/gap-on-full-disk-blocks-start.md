# A node with a corrupt frame and a full disk did not start

- **Found by** an independent tester of the fix for corrupt frames.
- **Symptom.** With 70 MB of log after the gap and 6 MiB free, the node stayed down until space was freed. Nothing was lost.
- **Cause.** That fix copies the entries after a gap to the store, and the replay waited for their checkpoint.
- **Fix.** Without the disk's reserve, the entries stay in the log, and no checkpoint truncates it. They are copied once there is space, unless their replica has been refilled by then.
  Holding them in memory instead was rejected: the log can reach 60% of the heap.
- **Cost.** Until then the shard takes no checkpoint and offers those entries to no peer. The late copy blocks the shard, as it would have blocked the start.
- **Test.** `DamagedFramesTest.nodeWithAGapStartsOnAFullDisk` and `entriesAfterAGapOnAFullDiskRefillTheOtherReplicas`.
