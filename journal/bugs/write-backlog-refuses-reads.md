# A backlog of writes refused reads

- **Found by** an independent review of the tests, which saw that `SlowStoreTest` had been shortened from 2,000 writes to 1,400.
- **Symptom:** after almost 4 s of writes at 2.6 times the store's rate, gets failed with `overloaded`.
- **Cause:** the gateway saw a standing queue and lowered its limit below the number of waiting writes.
- **Fix:** 64 reads may be in flight whatever that limit is. Their low latency also lifts it again.
- **Cost:** under overload, up to 64 more requests per shard. Speed was not measured.
- **Test:** `SlowStoreTest.backlogThatShedsWritesRefusesNoRead`.
