# What a heal costs now, and what remains

## Question

Do [deferred joins](deferred-joins.md) and [merges on reader threads](leaf-merges.md) gain on dedicated cores what they gain in the simulator? They do not: a loaded heal is 18% shorter instead of 66%, and its p99 is no better.
The targets of 10 µs of shard time per row and a p99 of 1.5x are missed.

## Measurements

Two sites of three nodes had 24 cores of an idle machine, and the generator 8 more: `curie dev up --sites 2 --shards 2 --tls --heap-mib 4096 --cache-mib 1024`. The builds alternated, three runs each.
The new builds also have this release's other changes up to that point, so no gain belongs to one change. No request failed, and no answer was wrong.

`curie bench --workload heal --records 200000 --changed-keys 70000 --rate 20000 --warmup 20 --duration 8 --split 2`. One run of 32b119a3 exceeded our timeout of 100 s, and left no result.
This new build did not have the [log of former terms](term-history-log.md) yet.

| Under load | 32b119a3 | New |
| --- | --- | --- |
| Converged | 20.8, 20.3 s | 17.8, 17.0, 15.3 s |
| Written back | 27.4, 28.2 s | 22.7, 23.1, 20.0 s |
| Write p99 over the heal, against that before the split | 2.6x, 2.2x | 2.3x, 2.6x, 2.6x |
| In the first 10 s | 1.8x, 1.6x | 2.1x, 1.5x, 1.5x |
| In the worst 10 s | 3.8x, 2.5x | 2.6x, 3.2x, 3.3x |
| Slowest query | 223, 201 ms | 134, 147, 145 ms |
| Lost leaderships | 0, 4 | 0, 4, 0 |

The new build's worst window always held the last rounds and the admission. Neither that spike nor the four lost leaderships were traced.

`curie bench --workload heal --records 250000 --changed-keys 200000 --split 4`, with the log of former terms. Shard time is the CPU time of the shards' threads on both sides,
so it includes the network, Raft and the benchmark's polling, which took 18 to 25 µs in an earlier profile. All CPU includes the JIT compiler.

| Writes stopped | 32b119a3 | New |
| --- | --- | --- |
| Converged | 10.5, 10.2, 11.4 s | 8.0, 6.9, 7.6 s |
| Written back | 16.7, 14.8, 16.2 s | 12.2, 10.9, 11.7 s |
| Shard time per row and replica | 65, 62, 67 µs | 51, 42, 45 µs |
| All CPU per row and replica | 157, 146, 162 µs | 130, 112, 121 µs |
| Disk writes per row and replica | 2.9, 2.7, 3.2 KB | 1.1, 1.2, 1.3 KB |
| p99 of a probing query | 161, 192, 172 ms | 54, 46, 54 ms |
| Lost leaderships | 13, 0, 1 | 0, 0, 0 |
| Bytes on the wire, against the compressed changes | 1.15x | 1.15x |

A production-sized heal, a sparse one with uncached records, a term of 5 million entries and a mass delete were not measured.

## One block per chunk in the change index

A round's keys ascend, so each chunk is now one row of a `KeyRun`, and a source merges the runs that its receiver lacks with the index's other rows. A partition keeps at most 16 runs.
Further rounds, and rounds of one chunk, still take a row per key, which bounds the cursors of a listing.

`HealLatencyBenchmark 1 12 20000 100`, with one index, counted 8.7 store writes per row and replica before these changes and 6.8 after them, both without the log of former terms.
By the code, a row that becomes a conflict now takes about 6.3: the record, its staging row, three for the conflict list and 0.3 for the postings. A profile of 32b119a3 counted 13.5.

## What remains

1. **Trace the admission's spike** on dedicated cores. Candidates are the queries that resolve tags in every leaf until the sweep has passed, the first access to each cached record, and the last rounds,
   whose hot keys outdate their plans and are joined in the foreground.
2. **Write a conflict's entry once.** Store its generation as the entry's value. A listing must then skip hidden entries within a budget.
3. **Delete the staging rows.** With item 2, and with cache marks that name their generation, the write-back needs only the rows that must be rewritten. The feed's log of staged keys can serve an abort.
4. **Keep tagged postings out of the leaves until the round ends.** Readers skip them anyway. Append them to a log per partition, sort that on a reader thread, and hand each `LeafMerge` its range.
   That removes about 2 µs of shard time per posting. A round may be reported only after its merge, and snapshots, aborts and the term directory must cover the log.
5. **Delete the replay of backlogs.** A lag of over 3 s, or an epoch beyond the admission's memory bound, becomes a gap that a catch-up closes. That removes `ReplayCredit`, `UnloadedDeltas` and most of
   `AdmissionWindow`, and fixes `StalledEpochTest`. A small catch-up no longer flushes all indexes, but it still takes 1.4 to 2 s to start, and its write-back blocks the next one.
   Rounds that stop shrinking must be admitted and followed by a new catch-up, so that a bulk load stays visible.
