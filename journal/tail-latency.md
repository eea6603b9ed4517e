# The highest rate within a p99 of 10 ms

## Problem

The cluster saturated at 51,000 operations/s, but kept a p99 of 10 ms only up to 8,000/s (G1) or 14,500/s (ZGC). The CPU per operation fell
from 1,290 µs to 258 µs as the load rose, so the first guess was that fixed costs per loop iteration set the limit, and that more
batching would raise it. No form of batching did. Thread priorities, pinning and the collector helped in short trials, but
[the final search](#the-final-search-did-not-confirm-the-gain) did not confirm that gain.

## Method

5 x 3 nodes on 15 cores of a 32-core virtual machine, TLS, 3 GiB of heap, 50,000 or 100,000 records. One warm cluster ran successive
open-loop trials of 3 to 4 s, one per cell. Each series ran on another host, and the hosts' speeds differed by 15% or more, so
compare only within a series. Cells are the p99 of writes, reads and pages in ms. The counts come from `/proc`.

## What a node does

Pinned, ZGC, before the changes below. TCP segments include pure acknowledgments, the clients' and the proxy's.

| Operations/s per node | µs each | Shard thread | Its turns on the core | Log thread | Its turns | TCP segments |
| --- | --- | --- | --- | --- | --- | --- |
| 930 | 669 | 51% | 4.8 per operation | 9% | 3.3 | 11.8 |
| 1,600 | 501 | 66% | 2.8 | 11% | 2.1 | 8.6 |
| 2,130 | 415 | 73% | 1.9 | 12% | 1.6 | 6.7 |
| 4,400, closed loop | 216 | 79% | 0.5 | 8% | 0.5 | 2.0 |

A sync takes about three turns: the hand-off, the write and the flush. So a node spends as much as it has on small batches, and
gives that up by itself when work queues. High CPU at low load wastes energy, but is not what delays requests.

## What helped

| Series 1 | 14,000/s | 24,000/s | 32,000/s |
| --- | --- | --- | --- |
| ZGC, heap touched at the start | 9.7, 6.9, 10.4 | 20.1, 14.2, 26.3 | |
| And each node pinned to a core | 11.3, 8.4, 13.6 | 56, 51, 82, during a checkpoint | |
| And background threads at nice 19 | 5.9, 4.3, 6.4 | 9.2, 6.6, 9.8 | 12.1, 9.4, 12.4 |
| The last row with G1 and huge pages | 7.5, 5.4, 7.8 | 9.2, 6.6, 10.2 | 15.2, 11.6, 20.8 |
| The last row with generational Shenandoah | 5.8, 4.2, 6.0 | 20.5, 14.5, 28.7 | 26.3, 15.5, 58.4 |
| The last row with Serial and 16 MiB of young space | 7.2, 5.4, 8.0 | 10.3, 7.8, 11.3 | 12.5, 9.8, 15.0 |

The rows ran in this order, so later ones also had less compilation (10%, 4% and 2% of a core).

- **Lower priority for background threads** (`BackgroundThreads`). At equal priority, a flush or a compilation takes half of the core from a
  shard that needs two thirds. Nice 19 and nice 8 had the same p99 over 31 s with a checkpoint, so the increment is 10, which starves
  nothing under overload. The compilers keep their priority for their first minute of work.
- **Pinning** (`CoreAssignment`) took the CPU at 14,000/s from 864 to 707 µs, and in series 2 the median write at 40,000/s from 10.3 to 6.4 ms.
  The hand-off to the log thread then needs no interrupt between cores. Real nodes do not share cores, so this corrects the testbed.
- **ZGC.** G1's young pauses were 13 to 20 ms with one core. ZGC costs the same CPU as G1 with huge pages (216 and 218 µs).
- **Touching the heap at the start** took a load of 100,000 records from 39 s to 17 s, and removed stalls of 300 to 1,100 ms. That run was also the
  first on its machine, whose memory the host provides on demand, so this overstates the gain.
- **Reading the epoch during the barrier** instead of after it saves a query one round trip: at 40,000/s the median page went from 8.8 to 7.1 ms,
  with writes unchanged at 7.2 and 7.4.
- **Direct I/O for the log** took a sync of 8 KiB from 60 and 66 µs of CPU to 51 and 58, in a C loop. Its effect on a cluster was not isolated.

Compact object headers are on too. They were measured only together with other options.

## What did not

Commit `3ee4970` has these as switches, except for the interval between syncs.

| Series 2, 56,000/s, near saturation | µs per operation | Median write, ms | p99 of writes, ms |
| --- | --- | --- | --- |
| No pacing, three trials | 256 to 262 | 12.0 to 16.6 | 52 to 310 |
| A poll at most every 0.5 ms; every 1 ms | 252; 235 | 16.8; 19.6 | 45; 52 |
| A client's socket read at most every 1 ms; every 2 ms | 259; 256 | 15.6; 14.8 | 66; 101 |
| A sync at most every 1 ms | 260 | 15.2 | 65 |
| At most 0.3 ms of applying per iteration | 263 | 23.6 | 112 |
| Epochs of 10 ms; of 30 ms | 261; 258 | 17.8; 12.9 | 81; 41 |

In another run at 40,000/s, a poll every 0.7 ms saved 10% of the CPU and doubled the median, because a write waits for about six polls. Two
of the four runs that paced syncs timed out, probably through a lost flush in the experiment's code; the cause was not confirmed.

Series 3, at 32,000/s, had a contended host. Holding remote deltas for up to 6 ms so that they share a local write's sync, and delaying TCP
acknowledgments, changed neither the segments nor the turns measurably. Nor did the CPU per operation move: 449 to 462 µs for all variants.
Epochs of 30 or 40 ms lowered the median page by 1 to 2 ms in that series, but cost 30 to 50 ms of visibility, which has a budget of 150.

Not built: io_uring, which was no cheaper than epoll in isolation, and an AOT cache, which in JDK 25 holds profiles but no compiled code.

## The collector must keep its priority

ZGC's workers were lowered at first. One site, a core per node, a closed loop after a load of 100,000 records:

| Heap | G1, operations/s | ZGC at nice 10 | Its allocation stalls, and the longest |
| --- | --- | --- | --- |
| 256 MiB | 11,283 | 11,008 | 631; 394 ms |
| 512 MiB | 15,924 | 12,885 | 251; 644 ms |
| 1 GiB | 17,409 | 16,900 | 79; 291 ms |

Such a stall can start an election. The workers now keep their priority, and heaps under 1 GiB use G1.

## Less inlining

`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` brought one site's first 20 s from 6,900 and 6,000 operations/s to 15,000 and 15,500. After two
minutes it cost 122 and 106 µs per operation, against 107 and 124. But in series 2 its median write at 56,000/s was 12 to 17 ms against 9, after a
shorter warm-up. It is not the default, because a loss in the steady state was not excluded. It suits short runs.

## The final search did not confirm the gain

With the defaults that resulted, trials of 10 s passed only up to 13,125/s, against 24,000/s in series 1 and 14,500/s before any change. Writes had a
p99 of 7.7 ms even at 6,562/s, where an earlier build had 4.9 on another host. Reads were at 4.7, so the disk is the first suspect: in series 3, syncs of
over 4 ms took 1.6% to 6% of the time outside checkpoints. Whether the host or a change causes those, direct I/O included, is not known; that needs both
builds alternately on one host. Series 1 also had shorter trials, and lowered the collector and the compilers to nice 19.

## What remains

Each epoch applies 20 ms of remote writes at once on every replica, and queries wait for it. Applying is over a third of a saturated node's
time, so this burst alone is about 4 ms at 45,000/s. Shorter epochs cost more than they saved. Going further needs cheaper applying, or a
design in which an admission becomes visible before it is applied.
