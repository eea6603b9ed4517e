# A bad block kept a site down while a second node was away

- **Found by** a developer's review, and reproduced with a node in its own process.
- **Symptom:** With one peer down, a damaged shard halted at each request for its bad block. A shard whose store lacked a file did not start at all. The remaining peer had every record, but no majority.
- **Cause:** The only repair was to start empty. That gives up the votes, so it needs both peers.
- **Fix:** After a second halt, or if the store does not open, the shard reads only the metadata table, and [replaces the store](../damaged-files.md#replacing-only-the-store) by one with its votes and logs. To Raft, its replicas then lag and need a snapshot. A replica without a state also offers its entries to a candidate, which could otherwise never get its vote.
- **Rejected:** Failing one replica in the running process. A failed read leaves half of a command in the indexes that all partitions share, and RocksDB refuses all writes after a failed compaction. A replica that stores entries without applying them needs a log without a bound.
- **Cost:** Each partition waits for its refill. The node copies its log once, and keeps the old store on the disk.
- **If no peer can refill it:** A peer that lacks applied entries, or is damaged too, still needs the store. A failed read of a snapshot's source changes no state, so a damaged shard now only ends that transfer, offers the leadership to any voter, and retries after a minute.
  Any other failed read halts the node as before, but the marker names the row's partition. The next start suspends that replica: it votes and stores a bounded log, and reads nothing. So a node halts at most once more for each partition with a bad block.
  A suspended replica causes no further halt that would lead to the store's replacement, so the node exits by itself once an undamaged voter covers it.
- **What remains:** A block of the indexes' headers or of the metadata names no partition, and halts the node whenever it is read. One of [postings](bad-index-block-halts-again.md) no longer does. A suspended partition refuses writes once its share of the log is used. Both are [known issues](../../docs/known-issues.md#disks) with tests.
- **Tests:** `DamagedNodeRefillTest.nodeThatHaltsAgainIsRefilledByItsOnlyPeer`, `nodeWhoseStoreDoesNotOpenIsRefilledByItsOnlyPeer`, `DamagedNodeMajorityTest.damagedNodeKeepsRunningIfItsOnlyPeerNeedsItsBadBlock`, `damagedPeerServesThePartitionsThatHaltedTheNodeAgain`, `PeerCoverageTest.replicaWithoutItsStateGivesItsEntriesAndItsVoteToTheOnlyPeer`.

An independent tester found that a bad posting block still halted each start if a compaction read it first, because that error named no table. The engine now looks up the table of the file in RocksDB's message. `RocksErrorsTest.badBlockThatACompactionFindsNamesItsTable` failed without that.
