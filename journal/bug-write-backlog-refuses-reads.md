# A backlog of writes refused reads

- **Found by** an independent review of the tests, which saw that `SlowStoreTest` had been shortened from 2,000 writes to 1,400.
- **Symptom:** after almost 4 s of writes at 2.6 times the store's rate, gets failed with `overloaded`.
- **Cause:** the gateway saw a standing queue and lowered its limit below the number of waiting writes.
- **Fix:** 64 reads may be in flight whatever that limit is. Their low latency also lifts it again.
- **Cost:** under overload, up to 64 more requests per shard. Speed was not measured.
- **Still open:** without reads, that load gets 165 of its 2,000 writes refused once they wait about 2 s. Admitting them would end the shedding of any load
  that only writes, and turn its refusals into unknown outcomes.
- **Tests:** `SlowStoreTest.backlogThatShedsWritesRefusesNoRead`; `longerWriteBacklogFailsNoRequest` for what is open.
