# Why requests are slow during a heal

## Problem

One [reference run](reference-runs.md) healed a split of 10 s with a p99 of 1.4 s, where an earlier one had 164 ms. In between, a catch-up's least share of a shard had risen from 10% to 30%, so we suspected that. It was not the cause.

## The compilers

We repeated the heal at a fixed 40,000 operations/s, on 5 x 3 nodes that share 15 cores of an idle machine, with a new cluster for each row. Every 2 s, we sampled each thread's CPU time and run-queue wait, and the nodes' metrics.
The build was c7358cb6. **Each row is one run.** Before the heal, the write p99 was 19 to 27 ms, a shard took 62% of a core, and the compilers 11%.

| Variant | Write p99 of the heal, ms | In its first 10 s | Failed | Converged, s | Compilers at most | Shard at that time |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 1,376 | 1,210 | 9,886 | 20.9 | 43% | 42% |
| Unchanged, with the profiler | 889 | 1,224 | 11,231 | 22.7 | 46% | 42% |
| A share of 10% instead of 30% | 338 | 386 | 0 | 20.9 | 46% | 42% |
| No uncommon traps (`PerMethodTrapLimit=0`) | 463 | 358 | 0 | 14.9 | 36% | 50% |
| The second heal of the first cluster | 127 | 95 | 0 | 25.1 | 15% | 54% |
| **The compilers keep their low priority** | 708 | 294 | 0 | 16.0 | 23% | 59% |

The share was 10% to 17% during the transfer of every first heal, whatever its bound. The row with the lower bound has the same CPU profile, so its lower p99 may be chance.

A first heal discards the compiled request paths, and needs much new code. After one scan period with runnable compilers, `BackgroundThreads` [restored their priority](flat-profile.md#the-regression-was-the-compiler).
They then took almost half of each core from a shard that needed 62% of it, and the median request took 100 ms instead of 2.5. That bought little: compiling took 30% of all CPU time in the heal,
while code that was not yet optimized took 12% of the shards' time, against 6% before.

So a backlog of compilations no longer restores the priority while a node works on a catch-up. The transfer's p99 fell to a quarter, and no request failed.
**The last 7 s of that run, with the admission, still had a p99 of 1.2 s.** The nodes' own histograms showed at most 250 ms for those seconds, so the rest was spent before a node read the request, or in the generator. It is not traced.

Disabling traps also helped, but it [costs 7% of the shards' time](flat-profile.md#compiler-options-that-gained-nothing) at all other times. A second heal shows what is left without compiling: 6.7 times the normal p99.
The nodes have no idle core for the transfer's other threads, and a shard waits for a core 28% of the time instead of 20%.

## Admissions on a lagging replica

In a loaded heal of 5 x 9 separate machines, one node spent 19% of its shards' CPU time in blocking reads of records, under the merges of admissions. Two other nodes spent 0.5% and 2%.

`CommandLoader` loads an admission's records when its entry is appended. It finds their keys among the staged deltas, but a replica that lags has not applied those entries yet, so it loads nothing.
Each merge then reads the disk on the shard's thread, which makes the replica lag further. The backlog that follows a catch-up is a way into that loop.

Now a merge that misses its record loads those of the next 128 keys on other threads, and waits for them while writes overtake it. With fewer than four misses it reads as before.
In `ChangePlannerTest`, 300 such merges make no blocking read. **The gain on real nodes was not measured.**

## Counts of a large term

Just after a heal, 1,000 pages and counts a second of a term of 5 million records overloaded the shards. We had suspected the resolving of tags. The profile showed that 60% of all CPU time was the loop over the term's leaves:
a cache miss for each leaf, and for a leaf with tags a second one, for its counts by partition. The counts also starved the sweep that removes the tags.

`LeafGroup` now caches the sums of 64 leaves, by partition and tag, so it stays valid when a catch-up is published. A group is summed only when a second count finds it unchanged. Otherwise random writes would make each count rebuild all groups, which costs more than the loop.

`curie bench --workload hot-term --records 5000000 --duration 5 --warmup 5 --split 10` ran once for each build with the profiler, on two sites of one node. They shared four busy cores with the generator.

| | 87aa53d1 | c388cefb |
| --- | --- | --- |
| Before the split: CPU per query, µs | 1,746 | 994 |
| Median and p99 of a count, ms | 2.3; 164 | 1.9; 112 |
| Just after the heal: queries per second, of 1,000 | 435 | 997 |
| CPU per query, with the background work, µs | 4,657 | 1,547 |
| Median and p99 of a count, ms | 567; 9,716 | 19; 76 |

The p99 before the split is that of the nodes' first queries, on code that is not compiled yet.
