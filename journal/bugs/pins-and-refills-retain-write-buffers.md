# Pins and refills kept whole write buffers on the heap

- **Found by** independent testers of overload, and by the simulator.
- **Symptoms:** a catch-up after stalled epochs could exhaust a leader's heap. While a follower was refilled from a slow store, writes got `overloaded` and reads took a second, in 17 of 100 seeds.
- **Cause:** a store snapshot kept all write buffers of its instant until it closed, with every partition's rows. Each pin writes its backlog to the change index, so no two pins shared theirs. The live buffers shrink by what is retained, which slowed the refill's sender.
- **Fix:** pins and Raft snapshots name the prefixes that they read. After the checkpoint of their buffers, another thread moves them to a new snapshot of the engine, under the old values of the rows that the same checkpoint changed later. If those are too many, or a range was deleted, it copies only the prefix's rows out of the buffers. Open cursors continue after their last key. None of 200 seeds now fails.
- **Not built:** reading the pin's keys from the live change index. It only grows, but a raised horizon deletes it, and it would not have helped the refill.
- **What remains:** a partition that writes much both just before and just after its pin keeps a copy of its own buffered rows. Followers therefore still give up a pin if memory is short. The snapshots of clients read all partitions, and keep their buffers under [their own bound](../snapshots.md#retained-write-buffers).
- **Cost:** up to three snapshots of the engine for each, and one background pass over its buffered rows. No format changes.
- **Tests:** `PinMemoryTest.pinsOfLeadersFitTheWriteBuffers`, `SlowStoreTest.longerWriteBacklogFailsNoRequestInAnyRun` and `PrefixSnapshotTest`. The pins of `followersKeepOnlyThePinsThatFitTheWriteBuffers` now fit, so that test deletes the change index after each pin, and keeps its assertions. The backlog of `SlowStoreTest.writeBacklogFailsNoRequest` now ends before its check of epochs does, so that test requires a backlog at its read instead, and checks all 20 seeds.
