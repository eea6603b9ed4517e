# A garbled write made an election need all three replicas

- **Found by** an independent review of the tests, which saw that `restartsWithIntactDisksNeedOnlyMajority` no longer garbled writes.
- **Symptom:** after a power loss garbled an unacknowledged sector, two running replicas elected no leader.
- **Cause:** the end mark was synced only every 200 ms, so that sector could also have been a damaged, acknowledged frame.
- **Fix:** the mark is synced before each acknowledgment. No [design with one sync](../log-tail.md) can tell the two cases apart. A tail is now uncertain only if an
  earlier release wrote the mark, or one of the mark's two files is invalid too.
- **Cost:** a second sync per group commit, which about doubles its time: from 0.25 to 0.5 ms on the disk of those [measurements](../log-tail.md#options).
- **Tests:** `GroupHostTest.restartsWithIntactDisksNeedOnlyMajority`, which garbles again, `WriteAheadLogTest.garbledWriteLeavesACertainTail`,
  `DamagedReplicasTest.twoReplicasServeAlthoughOneHasAGarbledTail`.
