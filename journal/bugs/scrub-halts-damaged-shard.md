# The scrub halted a damaged shard at every start

- **Found by** an independent tester of the disks.
- **Symptom.** With one bad sector and another node down, the node exited 6 times in 75 s, and no write succeeded.
- **Cause.** Each start replayed the committed scrub step that had found the sector. The check of an index read it too.
- **Fix.** A damaged shard neither proposes nor hashes a step, and checks no index.
- **Test.** `ScrubTest.damagedShardIsNotRead`.
