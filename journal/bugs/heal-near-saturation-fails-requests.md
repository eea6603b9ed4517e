# A heal near saturation fails requests (open)

- **Found by** the developers' [load tests](../background-disturbances.md).
- **Symptom:** in the simulator, with records on disk, the first 6 s of a catch-up refuse 6,570 requests as `overloaded` at 80% of the capacity, and 11,575 at 90%.
  At 90%, none fails without the heal, or in a heal without changes.
- **Cause:** requests themselves cost more during a catch-up. With a quarter of the keys transferred, the site's store operations per half second rose from 8,900 to 11,600,
  and only 1,000 of them staged rows. A write to a transferred key also changes its hidden version (750), and reads on the shards' threads rose from 400 to 1,800.
  Background work takes at least another 10% of a shard's time.
- **Partial fix:** the reads were a feedback loop. Each checkpoint dropped the rows that were loaded for waiting requests, which then read them on the shard, so that more requests waited.
  `RowLoader` now loads the unread rows again. That cut the blocking reads of writes from 4,500 to 830 a second, and at 80% a whole heal of 33 s now fails no request. At 90% failures start after about 4 s, and continue.
- **Failed attempts:**
  - Loading a record's hidden version before a write changed nothing here, because the test's cache is tiny. It stays, since it saves a blocking read after a get.
  - A fifth of the share while every request waits for over 20 ms (commit c6921307) passed the test, which then ran for 5 s, with four seeds. Over 40 s it refused 99,582 requests instead of 113,491, and
    the admission came 8 s later. It only postponed the failures, and is reverted. The test now runs for 8 s.
  - Keeping a slowly arriving backlog from counting as live writes changed nothing. Despite its name, the test's heal is a catch-up.
  - A least share of 2% left no failure in the first 6 s at 80%, but 3,666 at 90%. It would also slow a loaded site's heals and refills up to five times.
  - Suspending background work for up to 2 s while most requests wait over 50 ms moved the first failure at 80% from 6 s to 8. Both runs had then transferred
    about 2,600 of 5,600 rows, so pacing only postpones the failures.
- **No pacing can fix it.** The test's heal transfers every key. By the figures above, the second versions alone then add a third to the store's operations, which 90% of the capacity has no room for. The slowest request grows from 0.1 s in the first second to 1 s in the tenth.
- **Compared with 0.3.0:** `HealLatencyBenchmark 1 12 40000 50000` and seed 2 take 9.6 s in both, with equal store writes, no failure, and a p99 of 50 and 40 ms against 47 and 37.
- **Left to try:** [joining on each read](../prepared-records.md#options) would spare writes the second version, but moves its cost to the reads after the admission.
- **Test:** `OverloadTest.replayNearSaturationFailsNoRequest`, which is expected to fail.
