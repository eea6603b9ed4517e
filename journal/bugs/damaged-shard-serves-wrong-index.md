# A damaged shard served the index for which it had halted

- **Found by** a developer's review. The test produces such an index by deleting its blocks, since no disk fault passes the checksums.
- **Symptom:** With a peer down, the node started on its files, and used the inconsistent index until it halted again.
- **Cause:** The marker of a halt did not tell an inconsistent index from a bad block.
- **Fix:** A second marker makes the shard drop and build all its indexes. Queries use other replicas meanwhile.
- **Cost:** Each start before the refill repeats that build.
- **Test:** `DamagedIndexTest.damagedNodeRebuildsAnInconsistentIndex`.
