# Why background work disturbed requests

## Problem

With [one scheduler](work-scheduler.md), a heal still failed 0.3% of the requests, a backup raised the p99 5x to 8x, and a refill over 50x.
In each case the scheduler kept its share. The time went to work that it did not see, or came in bursts.

## Causes

"Simulated" is `OverloadTest`, on machines ten times slower than a server. [Real processes](#real-processes) describes the other runs.

| Symptom | Cause | Change | Effect |
| --- | --- | --- | --- |
| Failed requests in a heal | A write to a prepared key read its row twice. After the admission it also rewrote the row. Applying rose from 33% to 50%, and then to 60% of a shard. | One read serves both versions, and only the write-back rewrites. | Simulated, all keys: 4,853 failures, then none. Applying stays under 38%. |
| Backup | The command requests several pages at once. Their pause came after the read, so all were read together. The gateway then encoded them in one iteration of over 25 ms, which no class was charged for. | The pause precedes the next task. Pages have 64 KiB instead of 256, and their encoding is charged. | Not measured separately; see below. |
| Refill | A follower that was replaying its log accepted reads, and made them wait for the replay. | It refuses them until it has caught up once. | Simulated p99: 360 ms, then 10. |
| Refill | A cold JVM got a third of the requests. | [Weights](load-balance.md) | Real p99: 547 ms, then 90. |
| Index build | A slice was sized by its wait, which included its own pause, so it grew to 3 ms. | Only lateness counts. | Iterations over 2.5 ms: 33 a second, then 11. Real p99: 42 ms, then 25. |
| A share of 0.3 despite a p99 of 4x | The controller had learned its normal delay during a bulk load, and never measured it again. | It measures for one second in ten, at the least share. | The share stays at 0.1. |
| A slow heal under a few requests a second | Each key of a page counted as a late request. | Requests that start within 1 ms are one sample. | Tested only in `WorkSchedulerTest` |

## Replaying a backlog

An admission used to cover 1.5 times the last one's wait, whatever the load. `AdmissionWindow` now moves by the number of deltas that the origin
writes at present, which is foreground work. Each further delta needs credit, and is charged with the measured time of a merge before it is admitted.

In a simulated replay of 12 s at 55% load in both sites, the old rule merged during 5% of the time, with a p99 of 1,000 ms. The new one merged during 22%,
with 600 to 800 ms; one of its two runs refused 177 requests. At 62% both failed about 3,000. **Near saturation a slow admission sustains itself:** it lasts five epochs, so the
next one has five, and queries wait for it. A replay of 2.5 s at 40% load delays requests by at most 132 to 174 ms, against 132 before.

With records on disk, that delay was 290 to 410 ms, and is 185 to 273 ms. Staging waited for records that only the admission reads, and credit filled the window to
16 epochs even at the least share.

A new replica's log is not limited by the share. Writes take up to a third of a shard, so a tenth would never catch up. No read waits for it now.

Requests during a transfer waited for whole admissions only because merging appended keys to the prepared change feed. The admission does that now, so merges
may run in any order. Scans and the change feed merge the keys that they read.

## What failed

| Attempt | Result |
| --- | --- |
| Trusting each new measurement of the normal delay | The second after a bulk load, and the compactions of earlier work, raised it. The share reached 0.94, and the p99 660 ms. It now rises by 10% a second without work, and by 0.5% with work. |
| A fixed share of 0.05 | The heal's p99 was still 37 to 63 ms in its better windows, against 28. The rounds left a long replay, and the lag recovered after 292 s. |
| `SCHED_IDLE` for readers, compactions and G1's marking | p99 of 300 to 800 ms during a backup, on a host that was also noisy. |
| `SCHED_BATCH` and nice 10 for readers | 22 to 85 ms against 32 to 72. Not kept, since scans and catch-ups wait for those threads. |
| No uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | The compiler takes a quarter of a core when a heal, an admission or a refill starts, so we suspected deoptimization. A heal's first window fell from 694 to 189 ms, a refill's rose from 115 to 160, and the CPU per operation rose by 16%. |

## Two earlier heuristics

**`FlushPacer` is removed.** On 9 machines of 2 cores with round trips over 1 ms, it was switched every 30 s. The closed loop, which was still warming up, ran at 49.4, 53.2 and 56.7
thousand operations a second with it, and at 52.0, 53.3 and 59.5 without. At 20,000/s the p99 of writes was 35 to 47 ms either way.

**The lower priority of background threads stays.** The worst p99 during an index build, on one core per node at 14,000/s, in four pairs of runs:

| Nice 10 | 45 | 39 | 24 | 54 |
| --- | --- | --- | --- | --- |
| Equal priority | 78 | 156 | 61 | 70 |

## An idle node

The profile is flat. A shard wakes 119 times a second, for about 80 packets that it sends: 42 of Raft, and 20 with the streams' statuses. System calls take 29% and the
compiler 13%. Those messages set the times of failover and relaying, so they were not thinned out. The search for floors no longer opens an iterator on an empty list.

## Real processes

Each run had one virtual machine of 8 AMD EPYC cores, which also ran the generator. Nodes had one shard and 1.5 GiB of heap. The hosts took up to a
core away, so single runs differ widely. Figures are the worst class's p99 in ms, per 10 s. No answer was wrong; only the runs of `2baf8f7e` made the final
comparison. **Later builds include all other changes of their time.**

### Heal

2 sites of 3 nodes on one core each, with 150,000 of 300,000 records changed on both sides. Machine B saturated at 39,000 requests a second; A was slower.

| Build | Machine | Requests/s | Normal p99 | Worst p99 | Failed | Leaderships lost or moved | Converged after, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `19aaace8` | B | 16,000 | 23 | 508 | 0 | 0 | 98 |
| `3492658e` | B | 16,000 | 17 | 255 | 0 | 0 | 94 |
| `19aaace8` | B | 23,000 | 41 | 866 | 2,943 | 0 | 151 |
| `3492658e` | B | 23,000 | 52 | 1,310 | 0 | 0 | 107 |
| `63a26a18` | A | 16,000 | 50 | 1,070 | 8,343 | 9 | 147 |
| `2baf8f7e` | A | 16,000 | 24 | 1,388 | 1,689 | 15 | 139 |
| `19aaace8` | A | 23,000 | 310 | 1,868 | 36,308 | 0 | 207 |
| `3492658e` | A | 23,000 | 75 | 1,401 | 34,733 | 39 | 155 |

The failures that we traced came in the last rounds and at the admission, with the share at its minimum. By then applying local writes has doubled, from 10% to over 20%
of a shard, probably because each write updates two versions of its record. The admission adds 15% for remote changes, and the compiler takes 17%. The simulator
charges only for store operations, so it does not show this.

Readers also took a quarter of the core there, since their share counts four threads. Limiting it to the node's cores (`52f7ec01`) showed no gain and was reverted: its two runs
failed 18,169 and over 31,530 requests, at a time when B's normal p99 was 305 ms.

### Other work

1 site of 3 nodes that share 4 cores, with 200,000 records and 14,000 requests a second. No request failed after the warm-up.

| Build | Normal | Backup | Index build | Refill of a wiped node | Node addition |
| --- | --- | --- | --- | --- | --- |
| `63a26a18` | 10 to 19 | 29 | 25 | 115 | 1,933, with the new node confined to one of the busy cores |
| `2baf8f7e` | 11 to 29 | 30 | 41 | 147 | 119 |

The first 10 s after the bulk load, on cold JVMs, had 469 to 1,272 ms, and the next 10 s under 30.
