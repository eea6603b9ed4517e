# A fast clock starved batches, and a backlog of batches delayed multi-gets

- **Found by** an independent tester of the core, with a clock that was 10 s fast, and by simulator seeds.
- **Symptom.** That node's batches got `overloaded`, and its multi-gets took 6 s. With right clocks, multi-gets waited as long as a backlog of batches.
- **Cause.** A request's order in the queue was its node's wall time, and a multi-get waited for all older batches.
- **Fix.** The order is the site's epoch and the time since the shard learned it. A multi-get that has not had its turn after 300 ms passes all batches that are not preparing yet.
- **Failed attempts.** None.
- **Cost.** A few more batches of an overloaded key fail. These are single runs of `BatchContentionBenchmark`, before and after:

| Sync, ms | Batches/s | Longest multi-get, ms | Failed batches |
| --- | --- | --- | --- |
| 13 | 45 | 1,266 and 724 | 0 and 0 |
| 13 | 60 | 3,204 and 662 | 23 and 31 |
| 30 | 30 | 4,417 and 712 | 48 and 51 |
| 60 | 20 | 4,776 and 1,261 | 74 and 77 |
| 100 | 15 | 1,807 and 1,861 | 75 and 79 |

- **Tests.** `AtomicBatchTest.fastClockDelaysNoBatchOrMultiGet` and `backlogOfBatchesDelaysNoMultiGet`.
