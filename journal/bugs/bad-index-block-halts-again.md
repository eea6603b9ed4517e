# A bad block of an index halted its node at each query

- **Found by** a review of [an earlier fix](damaged-shard-halts-again.md), and reproduced with a node in its own process.
- **Symptom.** While no peer could refill the shard, each query that read the block halted the node.
- **Cause.** All partitions share the indexes, so the halt named no replica to suspend.
- **Fix.** Such a halt of a damaged shard leaves the marker of an [inconsistent index](damaged-shard-serves-wrong-index.md). Each later start drops the table of posting blocks without reading it, because a compaction would read deleted rows, and builds the indexes again. An index answers only once it is complete.
  A shard with a suspended replica builds none, since the build would read that replica's bad block. A salvage builds none either, and empties the marked indexes, because their blocks may be gone.
- **Cost.** The node halts twice, and each start before the refill repeats the build. A block that is only unreadable at the second halt now counts as corrupt.
- **What remains.** The headers and logs of the indexes share a table with the lists of conflicts and tombstones. Each start reads it, and no build restores those lists; that was not tried. A compaction that meets a bad block before any request names no table either.
- **Tests.** `DamagedIndexTest.damagedNodeKeepsRunningWithABadIndexBlock`. `damagedNodeStartsWithABadIndexHeader` shows the remainder. The salvage and the suspended build have no test.
