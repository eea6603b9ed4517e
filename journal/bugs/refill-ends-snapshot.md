# Refills ended a snapshot without a fault

- **Found by** the simulator, in seed 10001287. Its checker then excused the expiry, which an independent review of the history noticed.
- **Symptom:** a snapshot expired within its lease once the replicas of one partition had been refilled, even one after another.
- **Cause:** a replica gave up its frames with its state, because nothing reported the erasures that a refill skips.
- **Fix:** it keeps them, and serves no read of them during the refill. The installation reports each erased record, except those of a staged catch-up, whose admission does that. A damaged replica still gives its frames up.
- **Cost:** the disk keeps the replica's former rows until the snapshot ends. Each installed erasure costs two reads while a snapshot is open.
- **Checkers:** the simulator's exemption is deleted. `curie check` had ignored failed reads of snapshots, and now requires a node fault for each expiry within the lease.
- **Tests:** `SnapshotScenarioTest.outlastsRefillsOfSlowReplicas`, `refilledReplicasHideTheErasuresThatTheyHaveSkipped`.
