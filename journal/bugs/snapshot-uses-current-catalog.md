# A snapshot's reads failed after a change of definitions

- **Found by** an independent tester of the features.
- **Symptom:** after an index was replaced or dropped, an open snapshot's counts got `snapshot_expired` or `unknown_index`. After its table was dropped, all its reads got `unknown_table`.
- **Cause:** the gateway resolved their names in the current catalog.
- **Fix:** it reads the system table from the snapshot once, and takes the tables, indexes and serving definitions from there. Tokens stay current. A get or scan does that only if its table is gone, so that it needs no other partition.
  A name that the snapshot lacks resolves as before.
- **Cost:** each gateway shard keeps the catalog of up to eight snapshots, unless it equals the current one.
- **What remains:** if two sites create one name concurrently, no record names the losing definition that serves meanwhile. A snapshot from that time loses the index at the switch.
- **Tests:** the three tests of snapshots in `IndexReplacementTest`.
