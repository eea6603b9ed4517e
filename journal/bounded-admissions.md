# Bounded admissions, and gaps

[replication-lag.md](replication-lag.md) has the later rules for the window and for gaps.

## Problem

A stream's backlog was replayed under three mechanisms: a window per partition, a count of 4,096 deltas per shard, and credit from the scheduler. None bounded an admission's duration, and queries wait for it:
up to 3.2 s in a profile of 32b119a3. An epoch that exceeded the memory was [merged from the disk](admission-memory.md), by six classes that also reached into reads, pruning and the salvage.
Queries failed until such a merge ended.

## Decision

A shard's leaders add their staged deltas to one histogram by actor and epoch, `StagedEpochs`. A leader offers an epoch only after adding its own part, and the coordinator needs every offer,
so the last leader to offer has seen the whole sum. The limit comes from the measured time per merged delta. What does not fit is a [gap](../docs/replication.md#gaps):
the leaders offer nothing, and name a source for a catch-up. No message or log entry changed, and an offer can only be lower than the sealed epoch, so the rules of visibility are those of before.

`ReplayCredit`, `UnloadedDeltas`, `KeyListing`, `ListingEffects`, `DeltaIndex`, `DeltaScanner` and `DeferredMerges` are deleted, with their states in `ReadGate`. Commit 1e43fcac has them.

| Option | Outcome |
| --- | --- |
| Every lag of over 3 s is a gap | Not built. A catch-up costs about 1.8 s besides its rows, and shows nothing before its end. A cut of 10 s with 200 writes a second recovers in 0.6 s as a stream. |
| A gap from 1.5 s of merges, times the background share | Built. After the cut of 8 s below, the oldest write became visible after 12.4 s instead of 8.7, and the mean rose by 1.0 s. |
| A gap if the stream needs over 3 s to recover | Chosen. |
| A lag that grows gradually is a gap too | Not built. Rows of new records cost as much as their deltas, so each catch-up would leave a larger gap than it closed. |
| A share of the memory per partition | Rejected. With 1,024 partitions it is 80 KiB, less than one large write. |

**Wrong guess:** that a catch-up is always cheaper than a stream. The profile's factor of 2.5 came from uncached records. For new records the simulator shows no gain.

`InSyncSites.limitReplay` stays. A stream can still lag, and a site must then not run ahead of its neighbors.

## Measurements

`RecoveryBenchmark`, seed 1, in simulated time. One site creates records, and the other counts them ten times a second. No request failed, and no run needed a catch-up.
All rows but that of 8 s ran with the earlier threshold, which they did not reach. All ran before the paced part of an admission was rounded up to whole epochs.

| Partitions, writes/s | Fault | Mean and largest lag before, s | Now | Slowest query before, ms | Now |
| --- | --- | --- | --- | --- | --- |
| 12, 3,000 | None | 0.23, 0.34 | 0.23, 0.33 | 4 | 19 |
| 12, 3,000 | Cut of 1 s | 0.45, 1.54 | 0.45, 1.54 | 31 | 21 |
| 12, 3,000 | Cut of 2.5 s | 1.04, 3.43 | 1.06, 3.34 | 195 | 115 |
| 48, 3,000 | Cut of 4 s | 1.69, 4.71 | 1.71, 4.61 | 569 | 261 |
| 48, 3,000 | Cut of 8 s | 3.46, 8.67 | 3.58, 8.61 | 565 | 346 |
| 48, 200 | Cut of 10 s | 3.65, 10.72 | 3.66, 10.56 | 164 | 15 |
| 48, 3,000 | Three cuts of 2 s, 1 s apart | 1.26, 2.77 | 1.30, 2.88 | 446 | 341 |
| 48, 3,000 | Three cuts of 3.5 s, 1.5 s apart | 2.00, 4.36 | 1.99, 4.46 | 501 | 299 |
| 12, 5,000 for 10 s | The receiver has half the speed | 0.65, 1.37 | 0.59, 1.05 | 522 | 268 |
| 12, 5,000 for 10 s | It has a quarter | 7.63, 13.73 | 6.07, 11.84 | 3,182 | 192 |

On real nodes that shared four cores, a stalled epoch of 300,133 writes was visible 30 s after the nodes' restart. None of 87 queries failed, against 10 of 46 and 47 of 122, and the slowest took 0.6 s.
One of 260,000 keys of 1,000 bytes reached nodes with 256 MiB of heap in 76 s, against 55 s from the disk. All are single runs.

The memory bound was first a multiple of the backlog's. With the small backlog of `HealLatencyBenchmark`, live epochs then became gaps, and the p99 rose from 4.1 to 37.6 ms:
each pin of a short catch-up writes the unindexed backlog to the change index in one step. The bound now follows the chunk size.

## Limits

- The history rows of an admission need no reservation of their own, because their deltas count toward the admission's memory like any others.
- An epoch beyond the memory waits for any running catch-up. Without a source, it is [merged from the disk](bugs/oversized-epoch-lost-with-origin.md).

## Admissions of release 0.2.0

That release logged admissions of any size. The first version of this design loaded them whole, so a node that 0.2.0 could serve might not start after the upgrade.
A partition now loads deltas up to its share of the memory. The rest stay in the log, behind a hash table of 12 bytes per delta (`UnloadedDeltas`), and each key is loaded just before its merge.
The rule needs no version: a live admission that is concentrated in one partition takes the same path, so the simulator covers it.

| Option | Verdict |
| --- | --- |
| Merge it all at the start | Rejected. No checkpoint can run meanwhile, so the write buffer would hold every record. |
| Merge it in causal order, part by part | Rejected. A leader's own reads need single keys, and the change feed needs each key once. |
| The index in the store, as in commit 1e43fcac | Rejected. It took six classes, and 0.2.0 needed more than the hash table for the same admission. |

`AdmissionListing` adds the keys to the feed, and the history rows to the store, in parts before such an admission. `AdmissionMemoryTest` walks the objects that a partition retains.
