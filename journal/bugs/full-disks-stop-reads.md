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
- **[Limit](../limits-of-the-fault-model.md):** a follower with less space cannot help. Reads then stop if the second node fails with an admission pending, or with the third.
  An admission cannot be applied outside the log. The follower could acknowledge entries without storing them, but the loss of the leader's disk would then
  stop the partition for good, where now it loses nothing. Syncing the commit index before each acknowledgment would help only sites without remote writes.
  A read could merge the staged deltas into its answer, but not while an uncommitted write of its key precedes the admission, and a query has no postings for them. None of these was built.
- **Failed attempt:** the leader sent such a follower only the uncommitted entries, which it kept apart from its log, like the [entries after a gap](two-bad-frames-stop-site.md), and voted by their end. Reads then continued, and an independent review found the commit rule safe.
  But that tester showed on real nodes that two intact nodes elect no leader if those entries span two terms and the other node's last term lies between them. The loss of the third disk would make that permanent, which is worse than the refused reads, so we undid it.
  Another attempt must offer entries of several terms at once, bound their space across restarts, and let a full node attach them.
- **Tests:** `DiskReserveTest`, `GroupHostTest.snapshotThatStallsOnAFullDiskEnds`.
