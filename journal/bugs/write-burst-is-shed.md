# A short burst was shed, and a long one got unknown outcomes

- **Found by** an independent review of the tests, and an independent tester with 700 writers of 40 KB.
- **Symptom.** On a slow store, 165 of 2,000 writes got `overloaded`, although all would have finished within about 2 s. A larger burst got `outcome_unknown`.
- **Cause.** The gateway took the leader's queue for its own overload. That queue had no deadline, so it proposed writes whose gateway had given up.
- **Fix.** Each attempt carries two thirds of its remaining time, after which the leader refuses it. While the store stalls and no write has expired, the gateway ignores these writes' latency.
  An overloaded CPU is shed after 100 ms as before, and so is a slow store once a write has expired.
- **Failed attempts.** Shedding all writes only after 2 s raised the p99 of 60,000 writes/s on three cores from 1.5-2.5 s to 3.4-4.0 s, in three alternating runs.
  A fixed wait of 4 s started again at each new leader.
- **Second cause.** A gateway repeats an attempt once its leader has been silent for 300 ms, as in a garbage collection. The full log refused the repetition, which ended the write
  as `outcome_unknown` at once. It is now repeated until the deadline.
- **Still open.** A write that is already in the log cannot be refused, so it gets `outcome_unknown` if a saturated node does not commit it in time.
  With 256 MiB of heap, on six cores shared with a test suite, 700 writers got 74 to 1,264 of them in 40 s, and up to 101 `no_quorum` (six runs). Those after a refused repetition
  were 74 to 560, against 241 to about 1,300 in four earlier runs. Earlier runs also had full collections and elections.
- **Cost.** In the first seconds of an overloaded disk, accepted writes wait for up to 4 s. The 60,000 writes/s were not measured again.
- **Tests.** `SlowStoreTest.writeBacklogFailsNoRequest`, `longerWriteBacklogFailsNoRequest` and `burstBeyondTheDeadlineLeavesNoOutcomeUnknown`; `WriteTest.refusedRetryIsRepeatedUntilItsDeadlineToLearnTheOutcome`.
