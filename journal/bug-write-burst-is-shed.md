# A short burst was shed, and a long one got unknown outcomes

- **Found by** an independent review of the tests, and an independent tester with 700 writers of 40 KB.
- **Symptom.** On a slow store, 165 of 2,000 writes got `overloaded`, although all would have finished within about 2 s. A larger burst got `outcome_unknown`.
- **Cause.** The gateway took the leader's queue for its own overload. That queue had no deadline, so it proposed writes whose gateway had given up.
- **Fix.** Each attempt carries two thirds of its remaining time, after which the leader refuses it. While the store stalls and no write has expired, the gateway ignores these writes' latency.
  An overloaded CPU is shed after 100 ms as before, and so is a slow store once a write has expired.
- **Failed attempts.** Shedding all writes only after 2 s raised the p99 of 60,000 writes/s on three cores from 1.5-2.5 s to 3.4-4.0 s, in three alternating runs.
  A fixed wait of 4 s started again at each new leader.
- **Still open.** A write that is already in the log cannot be refused. On a saturated machine, the 700 writers got 0, 264 and 153 unknown outcomes before, and 73, 91 and 48 after, in alternating runs. Their cause was not traced.
- **Cost.** In the first seconds of an overloaded disk, accepted writes wait for up to 4 s. The 60,000 writes/s were not measured again.
- **Tests.** `SlowStoreTest.writeBacklogFailsNoRequest`, `longerWriteBacklogFailsNoRequest` and `burstBeyondTheDeadlineLeavesNoOutcomeUnknown`.
