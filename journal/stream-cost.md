# The cost of streams between sites

## Problem

Streams, epochs, compression and their log entries take about 30 of 353 µs per operation in a profile of 0.2.0. Most of that work is
done per partition and epoch, or per partition and heartbeat, however few deltas there are.

## First attempts

`StreamCostBenchmark` simulates 5 x 3 nodes at 15,000 requests/s for 3 s, with small records. Each column is one run of one seed, and
counts are per request. Allocation includes the simulator's own. CPU time and wire bytes were not measured.

| | 12 partitions, before | **Pruning once a second** | And epochs of 200 ms | The same with 256 partitions |
| --- | --- | --- | --- | --- |
| `PruneBacklog` entries | 0.021 | 0.004 | 0.004 | 0.102 |
| `StageDeltas` entries | 0.189 | 0.189 | 0.096 | 0.524 |
| `Advance` entries | 0.039 | 0.039 | 0.021 | 0.312 |
| Stream batches | 0.218 | 0.219 | 0.115 | 2.399 |
| Statuses | 0.086 | 0.086 | 0.086 | 0.998 |
| Allocated KB | 58.7 | 58.0 | 54.0 | 111.2 |
| p99 of writes, gets and pages, ms | 9.7, 7.3, 10.9 | 9.4, 7.1, 10.7 | 9.6, 6.0, 9.9 | 15.0, 9.6, 21.0 |
| p99 of remote visibility, ms | 234 | 228 | 421 | 424 |

Two runs with 256 partitions and epochs of 100 ms gave no result within a timeout of 100 s on a busy machine.

Pruning once a second (31c8a068) saved 1% of the allocation, and was reverted. Longer epochs alone left the cost of 256 partitions at twice that of 12.

## Decision

| Cost | Mechanism |
| --- | --- |
| A batch per partition, site and epoch, mostly with only a seal | `StreamOutbox` sends one per destination. It waits 0.2 ms per leader, at most 10 ms, because leaders seal in different iterations. |
| A whole status for each 2 KiB received | One `Acknowledgments` message per batch. It only opens windows, so it need not wait for the log. Statuses take turns above 8 leaders a shard, instead of 32. |
| Compression for each of four sites | Destinations that are due equal runs get one message, with the generations of all. From 8 KiB on, it is one standalone zstd frame. Smaller ones keep the connection's history. |
| A Raft append for each origin's deltas, and one for each pruning | `DelayedCommands` proposes them together, in the middle of the grant or with the next `Advance`. Pruning follows the status turns. |
| A progress report after every event | It is built only after the release, or at a divergence. |
| All of these, ten times a second | The coordinator [lengthens the grant](../docs/epochs.md#length) with the busy partitions per shard, and with the shards. |
| A query's poll of every partition | [Only changed partitions are polled.](read-barriers.md#polling-only-the-changed-partitions) |

A status used to make its receiver repeat the seal, with any newer deltas. That gave each site different runs, so a seal is now repeated only if none was sent since the last status.
An idle partition has no log entry.

## Results

**Simulator.** `StreamCostBenchmark 3 PARTITIONS 45000`, one run each, on a shared machine. All 15 nodes share one core's caches, which
exaggerates every cost per partition. The last column also has other changes of the apply path.

| Per request | 12 partitions, before | 256, before | Streams per shard pair, grants up to 300 ms | And the query's polls | Final: 12; 256 |
| --- | --- | --- | --- | --- | --- |
| Stream batches | 0.075 | 1.442 | 0.005 | 0.005 | 0.013; 0.007 |
| Statuses and acknowledgments | 0.030 | 0.442 | 0.070 | 0.073 | 0.041; 0.070 |
| Log entries other than writes | 0.091 | 0.837 | 0.398 | 0.403 | 0.070; 0.462 |
| Allocated KB | 45 | 80 | 52 | 52 | 41; 50 |
| CPU, µs | 120 | 447 | 314 | 193 | 101; 174 |
| Page p99, ms | 13 | 17 | 23 | 22 | 12; 19 |
| Remote visibility p99, ms | 231 | 225 | 580 | 659 | 326; 594 |

At first, only epochs of 150 ms or more delayed their staging. Doing so always took the Raft messages with 12 partitions at 9,000 requests/s from 2.85 to 2.08 per request,
and the visibility p99 from 229 to 315 ms.

**Processes.** Commit 6bc77515 ran the reference set-up at saturation, with 60,000 records, 45 s of warm-up, one phase of 9 s and the profiler. Runs alternated. No request failed, and no answer was wrong.

| | 12 partitions | 256 partitions |
| --- | --- | --- |
| CPU per operation, µs | 255; 243; 211 | 268; 229; 278 |
| Of that, the compiler | 44; 40; 34 | 31; 29; 32 |
| Page p99, ms | 94; 89; 87 | 130; 122; 132 |
| Remote visibility p99, ms | 546; 539; 523 | 921; 1,000; 925 |

The ratio of the medians is 1.10, or 1.17 without the compiler. In the first pair, 256 partitions added 10 µs of Raft, 9 of streams and 7 of barriers.
With 12 partitions, the unattributed samples, which are probably zstd's, fell from 11.6 µs in an earlier run to 4.7, and streams and epochs from 7.1 to 4.8.

That visibility had no margin. The commit allowed grants of 300 ms, and staged 50 ms before the release, which the slowest of 256 saturated partitions probably missed in most epochs.
Grants now end at 250 ms, and staging starts in their middle. **Processes were not measured again after that change.** Wire bytes were not compared.

## Wrong guesses

- That the messages were the cost. In the first profile, receiving stream messages took 3%, a leader's updates 12%, and the polls of queries 26%.
- That acknowledgments waited for the heartbeat. With 256 partitions the smallest window is 2 KiB, so one created record caused a status.

## What remains

- A busy partition still has up to five entries in two appends per epoch. One entry for all origins needs a new log format, for an estimated gain under 1 µs per operation.
  Staging only with the `Advance` would need one append, and add a whole epoch to the visibility.
- Sites share a compressed batch only while one shard of each leads the same partitions. With other node counts or a node down, the affected batches are compressed per site.
- Longer epochs make larger admissions, which is probably why pages have a higher p99 with 256 partitions.
- Spread checkpoints, a pipelined end mark and a smaller young generation [gained nothing](fixed-costs-and-tail.md).
