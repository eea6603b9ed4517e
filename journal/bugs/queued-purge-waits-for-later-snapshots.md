# A queued purge waited for snapshots that opened hours after its erasure

- **Found by** an independent review of the project's history.
- **Symptom:** overlapping snapshots delayed a purge by up to twelve hours.
- **Cause:** a shard ran one purge at a time. An erasure behind a waiting purge started its own only afterward, and then waited for all snapshots that were open by then.
- **Fix:** the next purge deletes its rows and copies its value files while the earlier ones wait. Each then waits only for the snapshots and the value files of its own time.
- **Cost:** the originals of those files stay beside their copies. So further purges queue as before once the retained files exceed an eighth of the shard's values, and 256 MiB.
- **What remains:** a snapshot that opens before a purge has deleted its rows still delays it. The backlog, the term history and the value files then hold the erased values,
  and a RocksDB snapshot retains all column families. The backlog must first reach the other sites, which may take 15 s. So either the opening waits that long, or the snapshot ends within its lease, or the purge waits.
  A fix needs snapshots of single tables and value files that can be redirected under a reader, and was not attempted.
- **Tests:** `PurgeScenarioTest.queuedPurgeWaitsForNoSnapshotThatOpensAMinuteAfterItsErasure`, `ValueFilesTest.purgeIgnoresTheReadersOfFilesThatWereRetiredLater`.
