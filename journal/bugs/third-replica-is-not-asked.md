# A cursor expired although a replica had its history

- **Found by** an independent tester of queries, from the code.
- **Symptom:** in a site of more than three nodes, a page got `cursor_expired` if two shards lacked the former terms, as after late index builds.
- **Cause:** a read failed at a shard's second refusal, even if that concerned other partitions.
- **Fix:** it fails only when a shard refuses the same partitions again.
- **Test:** `QueryTest.pageComesFromTheThirdReplicaIfTwoNodesLackTheHistory`.
