# A queued purge waited for snapshots that opened hours after its erasure

- **Found by** an independent review of the project's history.
- **Symptom:** overlapping snapshots delayed a purge by up to twelve hours.
- **Cause:** a shard ran one purge at a time. An erasure behind a waiting purge started its own only afterward, and then waited for all snapshots that were open by then.
- **Fix:** the next purge deletes its rows and copies its value files while the earlier ones wait. Each then waits only for the snapshots and the value files of its own time.
- **Cost:** the originals of those files stay beside their copies. So further purges queue as before once the retained files exceed an eighth of the shard's values, and 256 MiB.
- **Snapshots right after an erasure:** one that opens before the purge has deleted its rows keeps the backlog, the term history and the value files, since a RocksDB snapshot retains all column families. The waiting purge now has it frozen again on the present store,
  with the records that have changed since its pin set back from its former frame, as at its opening. That costs a second copy of the index leaves meanwhile, and up to 32 MiB of heap.
- **What remains:** the snapshot keeps its frame, and the purge waits, if it has seen a catch-up, a refill, a change of indexes or too many changes, or if a changed key's former values are being purged.
- **Tests:** `PurgeScenarioTest.queuedPurgeWaitsForNoSnapshotThatOpensAMinuteAfterItsErasure`, `purgeWaitsForNoSnapshotThatOpensRightAfterItsErasure`, `SnapshotScenarioTest.snapshotThatOpensRightAfterAnErasureOutlastsItsPurgeUnchanged`, `ValueFilesTest.purgeIgnoresTheReadersOfFilesThatWereRetiredLater`.
