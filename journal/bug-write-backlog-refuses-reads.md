# A backlog of writes refused reads

- **Found by** an independent review of the tests, which saw that `SlowStoreTest` had been shortened from 2,000 writes to 1,400.
- **Symptom:** after almost 4 s of writes at 2.6 times the store's rate, gets failed with `overloaded`.
- **Cause:** the gateway saw a standing queue and lowered its limit below the number of waiting writes.
- **Fix:** 64 reads may be in flight whatever that limit is. Their low latency also lifts it again.
- **Cost:** under overload, up to 64 more requests per shard. Speed was not measured.
- **Still open:** without reads, that load gets 165 of its 2,000 writes refused once they wait about 2 s. Admitting them would end the shedding of any load
  that only writes, and turn its refusals into unknown outcomes.
- **Undone attempt:** shedding writes only after 2 s instead of 100 ms passed the tests, but only moved the threshold. With 60,000 writes/s for 5 s on three cores, in three
  alternating runs, it raised the p99 of accepted writes from 1.5-2.5 s to 3.4-4.0 s, which is their deadline. Depending on the schedule, even 1,400 writes have refusals.
- **Tests:** `SlowStoreTest.backlogThatShedsWritesRefusesNoRead`; `writeBacklogFailsNoRequest` and `longerWriteBacklogFailsNoRequest` for what is open.
