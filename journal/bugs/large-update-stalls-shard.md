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
- **Writes of the same partition.** A write's dot is its position among the partition's writes, and its deltas, history entry and record all contain it. So the leader evaluates it before the log, for a dot some way ahead (`LargeWriteQueue`).
  Other writes take the dots before it, and ordinary writes to `_padding` take the rest. The log's format and meaning are unchanged: the plan is used only if the record, the dot and any sequences that it has read are equal when the entry is applied.
  An evaluation of under 20 ms is discarded instead, so ordinary large documents cause no padding. A history entry names the other sites' sequences, so the leader delays admissions meanwhile, and tries twice.
- **Requests for a key with a large pending merge** merged it on the shard's thread. They now move it to the front of the admission, and wait for the worker: a get for up to 1 s, and a write until it is merged.
- **Rejected.** Stamping a result again needs the dot replaced in counter runs, tombstones and compressed history. One entry for all padding would break the estimates after a log gap, which count a dot for each lost entry.
  Answering a later write early would acknowledge a predicted outcome.
- **Still open.** Followers evaluate the write in the log, so their queries wait, and so do their gets of keys that later entries name. A leader recognizes a small write of a large record only if that was among the last 4,096 large ones that it has read or written,
  because loading each record before its proposal would delay every write. A batch's writes, and a write whose plan was outdated twice, are evaluated in the log. The shard's thread still renders each response,
  merges a key that a scan, query or batch needs before its plan is ready, and applies the changes of a record that a catch-up has prepared.
- **Cost.** A hand-off between threads for each large change, and up to 16 MiB or one plan of heap per shard. A large request that waits 10 s for the worker gets `overloaded`. A quick large write is evaluated twice by its leader, and a slow one adds at least 32 small writes. Throughput was not measured.
- **Tests.** `LargeUpdateStepTest`, `ChangePlannerTest` and `WorkerTest`. Random simulations use the worker from 64 bytes to 4 KiB on. The mutation `get-awaits-own-key` makes a get stale. `slowUpdateAfterARestartDelaysNoWriteOfAnotherKey` is expected to fail.
