# A heal near saturation failed requests

- **Found by** the developers' [load tests](../background-disturbances.md).
- **Symptom:** in the simulator, with records on disk, the first 6 s of a catch-up refuse 6,570 requests as `overloaded` at 80% of the capacity, and 11,575 at 90%.
  At 90%, none fails without the heal, or in a heal without changes.
- **Cause:** requests themselves cost more during a catch-up. With a quarter of the keys transferred, the site's store operations per half second rose from 8,900 to 11,600,
  and only 1,000 of them staged rows. A write to a transferred key also changes its hidden version (750), and reads on the shards' threads rose from 400 to 1,800.
  Background work takes at least another 10% of a shard's time.
- **First fix:** the reads were a feedback loop. Each checkpoint dropped the rows that were loaded for waiting requests, which then read them on the shard, so that more requests waited.
  `RowLoader` now loads the unread rows again. That cut the blocking reads of writes from 4,500 to 830 a second, and at 80% a whole heal of 33 s now fails no request. At 90% failures start after about 4 s, and continue.
- **Failed attempts:**
  - Loading a record's hidden version before a write changed nothing here, because the test's cache is tiny. It stays, since it saves a blocking read after a get.
  - A fifth of the share while every request waits for over 20 ms (commit c6921307) passed the test, which then ran for 5 s, with four seeds. Over 40 s it refused 99,582 requests instead of 113,491, and
    the admission came 8 s later. It only postponed the failures, and is reverted. The test now runs for 8 s.
  - Keeping a slowly arriving backlog from counting as live writes changed nothing. Despite its name, the test's heal is a catch-up.
  - A least share of 2% left no failure in the first 6 s at 80%, but 3,666 at 90%. It would also slow a loaded site's heals and refills up to five times.
  - Suspending background work for up to 2 s while most requests wait over 50 ms moved the first failure at 80% from 6 s to 8. Both runs had then transferred
    about 2,600 of 5,600 rows, so pacing only postpones the failures.
- **A wrong conclusion:** that no pacing could fix it, because second versions add a third to the store's operations. A profile of the simulated costs by caller showed that a write to a prepared key is still one store write.
  Of each second, the joins took 45 ms, the spool of tags 38 ms, and the blocking reads of waiting requests up to 70 ms.
- **Second fix,** in three parts:
  - With a small posting log, each spooled change was a row of its own. A chunk now has at least 512 bytes. Alone, that still failed from the tenth second on.
  - While most requests wait over 60 ms on a shard without idle time, `SaturationLimit` halves the share down to 2%. The later steps of clients' pages are exempt, and get that time. After 10 s of an unbroken queue it gives up, so an overloaded site's work keeps its 10%. That left 1,226 failures, all around the admission.
  - The sweep installed its merged leaves in the callback of another thread's task, which no share covered. `WorkScheduler` now charges those callbacks.
- **Result:** at 90%, seeds 1 to 6 fail no request in 44 s, and are admitted after 26 to 38 s. The slowest request takes 326 ms. This was not measured on processes.
- **Cost:** a heal is slower while it yields. At seed 2, the admission took 32 s instead of 24 s with the first part alone.
- **Compared with 0.3.0,** before the second fix: `HealLatencyBenchmark 1 12 40000 50000` and seed 2 take 9.6 s in both, with equal store writes, no failure, and a p99 of 50 and 40 ms against 47 and 37.
- **Tests:** `OverloadTest.replayNearSaturationFailsNoRequest` and `healNearSaturationEndsAndFailsNoRequest`; `WorkSchedulerTest`.
