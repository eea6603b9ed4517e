# A backlog of writes refused reads

- **Found by** an independent review of the tests, which saw that `SlowStoreTest` had been shortened from 2,000 writes to 1,400.
- **Symptom:** after almost 4 s of writes at 2.6 times the store's rate, gets failed with `overloaded`.
- **Cause:** the gateway saw a standing queue and lowered its limit below the number of waiting writes.
- **Fix:** 64 reads may be in flight whatever that limit is. Their low latency also lifts it again.
- **Cost:** under overload, up to 64 more requests per shard. Speed was not measured.
- **Writes:** the limit fell whenever 32 writes that had waited 100 ms ended in one interval, so even 1,400 writes had refusals in some schedules. Writes now lower it
  only once they wait 2 s. An overload of writes alone therefore queues for that long before it is shed. This only moves the threshold.
  With 60,000 writes/s for 5 s on three cores, in three alternating runs, the p99 of accepted writes rose from 1.5-2.5 s to 3.4-4.0 s. All errors were `overloaded`.
- **Tests:** `SlowStoreTest.backlogThatShedsWritesRefusesNoRead` and `longerWriteBacklogFailsNoRequest`.
