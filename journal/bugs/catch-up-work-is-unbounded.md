# Two costs of a catch-up had no bound for the shard

Both were suspected from the code, the first by an independent tester of the replication.

| Symptom and cause | Fix | Cost | Test |
| --- | --- | --- | --- |
| Each partition kept up to 4,096 recent changes during a transfer, which is 115 MB for 1,024 partitions in any heap. | The partitions divide 3% of the shard's heap. | In a small heap, more rows are joined again on the shard's thread. | `RecentChangesTest` |
| A pin wrote its partition's whole unindexed backlog to the change index in one step. | It indexes 16,384 deltas of each actor in a step. | The partition's later entries still wait for all steps. | `PartitionStateTest.pinIndexesALargeBacklogInParts` |
