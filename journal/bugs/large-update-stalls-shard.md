# One large update stalled its shards

- **Found by** `ExtremeSizesTest`, and by independent testers of resource limits.
- **Symptom.** An update of 199,000 fields, a bulk of refused `unset`s of a large set, or 1,100 gets of 3 MB delayed all other clients by seconds, and could cause elections.
- **Cause.** The shard's thread parsed, encoded, decoded, evaluated and indexed each write, and rendered all gets of one barrier together.
- **Fix.**
  - A `Worker` decodes requests of 256 KiB or more, and hashes and encodes such writes. It runs one task at a time, which bounds their memory. The leader no longer decodes a write.
  - `ChangePlanner` computes the next write or merge there, with its postings, if `ChangeCost` expects it to decode that much. A plan holds only results of pure functions, so logs mean the same.
  - Gets of large records take turns, one per iteration.

One run each on 2 x 3 nodes with 256 MiB of heap, without the optimizing compiler, on a busy machine. The figure is another client's slowest read or write, in seconds.

| Load | Before | After |
| --- | --- | --- |
| 199,000 fields | 3.4 | 1.1 |
| 500,000 array elements | 1.4 | 0.3 |
| Delete of 199,000 fields | 0.9 | 0.2 |
| 150 refused `unset`s of 150,000 elements | 2.1 | 0.7 |
| 1,100 unread gets of 3 MB | 5.9 | 0.3 |
| 12 concurrent updates of 199,000 fields | 7.3 | 6.5 |

- **Failed attempts,** all found by independent testers of the fix:
  - A retry was evaluated before its outcome was looked up, so a write that timed out once did so forever. The lookup now separates two tasks.
  - Large gets ran on the worker, where a single one timed out behind the writes.
  - The catalog's read waited for partition 0's whole merge. It now merges only its own keys, also beside a partly merged one.
- **Gets of the same partition.** While the next entry waits for the worker, a get passes its confirmed barrier if the entries up to the read index are committed here, none names its key,
  and the key has no staged change. Its result is then the same before and after them. `UnappliedKeys` scans each entry once into a bitmap of key hashes; an entry of a catch-up
  blocks all keys. The leader's unapplied writes cannot simply count as unacknowledged, because a faster follower may have shown them.
- **Still open.** The writes and queries of the update's own partition wait for its evaluation, so many concurrent ones still time out. A write's dot is its position among the
  partition's writes, so none can overtake. That needs two entries: one that stores the request in the replicated state and locks its key, and a later one that takes the dot.
  Snapshots, salvages and purges would all have to carry the stored request. And that alone would not do: the deltas, the history entry and the new record all contain the dot,
  so an evaluation that precedes its dot must be stamped again afterward, in a time that does not depend on the record's size. Reserving the dots instead needs their number, which a rejection changes.
  Answering a later write early fails for the same reason, because its version names its dot. The shard's thread still renders each response,
  merges a key that a request needs before its plan is ready, and applies the changes of a record that a catch-up has prepared.
- **Cost.** A hand-off between threads for each large change, and up to 16 MiB or one plan of heap per shard. A large request that waits 10 s for the worker gets `overloaded`. Throughput was not measured.
- **Tests.** `LargeUpdateStepTest`, `ChangePlannerTest` and `WorkerTest`. Random simulations use the worker from 64 bytes to 4 KiB on. The mutation `get-awaits-own-key` makes a get stale. `slowUpdateDelaysNoWriteOfAnotherKey` is expected to fail.
