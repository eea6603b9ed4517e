# Closed snapshots exhausted a leader's heap

- **Found by** a developer, with 700 writers of 40 KB on three nodes with 256 MiB of heap. A node ran out of memory in two of six runs on a saturated machine.
- **Symptom:** A leader that was sending Raft snapshots to a lagging follower stopped with `OutOfMemoryError`.
- **Cause:** A transfer closes its store snapshot after the state, and then sends spooled entries. The closed snapshot still referred to its write buffers, which the store no longer counted.
  In the heap dump, four of them held 98 MiB.
- **Fix:** Closing any store snapshot drops its buffers. No node stopped in seven further runs.
- **Cost:** None.
- **Test:** `MemoryStorageTest.closedSnapshotKeepsNoBufferReachable`.
