# Full disks stopped reads

- **Found by** independent testers of disks and of the known bugs.
- **Symptoms:** with two replicas full, or one full and one down, reads got `overloaded` if another site was writing. With one full, reads also
  stopped if the other two failed together and one returned.
- **Cause:** a read waits for its epoch's admission, or for a new leader's first entry. Neither could commit, because a full follower took at most 64 KiB of
  commands, although it had up to 256 MiB free.
- **Fix:** if no majority has space, the leader sends its log to a full follower that has over 128 MiB free. It refuses clients' writes as before, and now
  also stages no deltas, so that log stays short.
  A full follower that needs a snapshot gets one on the same condition. It first compacts the partition's cleared records, so it needs room mainly for their growth.
- **Regression:** an independent tester of the fix found that a snapshot which did not fit never ended. The leader spooled every later write for it, and started no other
  snapshot of that partition. A transfer to a full node now ends once the majority no longer needs it, or after 10 s without progress.
- **Cost:** a full node can use half of its reserve. Reads of a partition wait for that snapshot.
- **Without any reserve:** such a follower can store neither a snapshot nor the entries that it has missed. But those are committed, so two other disks have them. After a second, a leader that needs it for an admission or for its first entry sends it only the uncommitted entries.
  The follower logs them in its prewritten files, and keeps them like the [entries after a gap](two-bad-frames-stop-site.md): it votes by their end, and offers them to a candidate that lacks them. Every committed entry is thus still on a majority, and the loss of the leader's disk loses nothing.
  The follower's replica counts as recovering until it has caught up.
- **Rejected:** acknowledging entries without storing them, after which the loss of the leader's disk would stop the partition for good. A read could instead merge the staged deltas into its answer, but not after an uncommitted write of its key, and a query has no postings for them.
- **Limit:** the prewritten space is finite. A partition with over 256 KiB of uncommitted entries, or a shard with over 512 KiB, still refuses the reads that wait for them.
- **Check:** a temporary variant of `GroupSimulationTest` that detached every kind of command after 0.1 s, with three times the full disks, passed 200 seeds with 1,109 such appends. No real process has run this path.
- **Tests:** `DiskReserveTest`, `GroupHostTest.snapshotThatStallsOnAFullDiskEnds`.
