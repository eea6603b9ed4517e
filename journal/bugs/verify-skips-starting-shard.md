# `curie verify` skipped whole shards after a start, and could pass without them

- **Found by** `bin/bench-size DIR 3000000 restore`, followed by a separate `verify`, which restarts the node. One run failed with 26 of 39 partitions "down or behind". The repetition skipped all 39, and **passed**.
- **Cause:** A shard asked its replicas once. If any was unreadable, as during the replay of a long log, the shard reported none. The command then read the records itself,
  but nothing checked the indexes, which were still building. The first failure was right, by luck: one shard had answered, and named them.
- **Fix:** A shard repeats the attempt for 20 s, and then omits only the unreadable replicas. The command fails if no replica of a partition was checked.
- **Cost:** A verify beside a partition without a majority takes 20 s longer.
- **Test:** `VerificationTest.waitsForAReplicaThatIsUnreadableAtFirst` and `checksTheOtherReplicasOfAShardWithAnUnreadableOne`, `VerifierTest.failsIfNoReplicaOfAPartitionWasChecked`
