# One scheduler for a shard's work

## Problem

A heal at 60% of the capacity failed 404,049 of 4.1 million requests and lost 66 leaderships, on nodes of one core.
[Two rounds of pacers](heal-flow-control.md) had not fixed that, for four reasons:

- The loop counted log bytes. A 2-byte entry cost 3 ms, and a follower's backlog held its loop for up to 2 s.
- The share followed the lateness of timers, and ten queries a second switched it from "idle" to "live".
- A shard whose share was 8% spent up to 73% of its time on other leaders' entries.
- Index builds, floor pruning, the scrub and urgent snapshots each had a pace of their own, and all read the disk on the shard's thread.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Order within the loop | Input, a slice of log entries, output, then one background slice | A timer for the slice: it runs before the flush, so every reply waits for it. |
| Division among classes | Start-time fair queueing by measured time | Priorities: the lowest class starves. |
| Entries of background work | They wait for credit before they enter the log. A grant is a step of the entry's class, charged with the entry's time. | Applying them at low priority: every later write waits behind them. Charging on apply: other leaders' entries then starve the shard's own steps. |
| A large admission | Logged as one entry, merged key by key over many slices | Merging on access: the order of the change feed would depend on each replica's reads. |
| Disk reads | Snapshots are read on other threads. Live keys are prefetched, and scans read ahead. | |
| A partition written faster than it is copied | The leader spools the entries after the snapshot to its store, and sends them as delayed appends. | Throttling its writes fails requests. The earlier urgent mode only raised the rate at which a move never ended. |

## Found with the simulator's cost model

The simulator charges time per message, store write and disk read. `OverloadTest` uses machines ten times slower than a server, with 6,000 keys and
almost no cache. Each row compares one change alone, in one deterministic run.

| Wrong guess | Before | After the change |
| --- | --- | --- |
| A credit window of 24 entries per shard is small. The write-back proposes batches of 8, so it never filled the window, and all batches arrived at once. The window now shrinks with the square of the share. | 772 requests failed in a heal of a quarter of the keys | None |
| Sliced applying makes the size of an admission harmless. Its partition still waits. An admission now covers about 1.5 times the last one's wait, not 64 epochs. | Longest request after a cut of 2.5 s: 508 ms | 104 ms |
| One replica's `index_building` holds for all. A refilled node builds its index alone, while the others refuse for a moment. | Queries failed in a refill | None |

Three errors were in the test itself. A capacity measured within one checkpoint period was twice too high, because buffered reads are free. A log
of 16 KiB turned each stall into snapshots. A cut of under 3 s healed by the stream, not by a catch-up.

**The heal test changes a quarter of the keys, because it fails with half** (678 requests `overloaded`; 4,529 with all). After the admission, a write to a key that
is not written back does that work itself, in the foreground, and applying rises from 36% to 56% of the shard. No pace of the background work bounds that.

## Real processes

One otherwise idle AMD EPYC virtual machine ran all clusters of a run at once, on one disk. Each node had one shard, 2 cores and 1.5 GiB of heap.
The load was the registry mix at 60% of the closed-loop capacity of `4f79e36`, from that release's generator. It found no wrong answer; its final
comparison was skipped. Figures are the worst class's p99 in ms, per 10 s. **Later builds include all other changes of their time.**

### Heal

2 sites of 3 nodes, 150,000 of 300,000 records changed on both sides, 29,800 requests a second. The normal p99 is about 20.

| Build | Seconds | Failed | p99 during the transfer | Worst p99 | Leaderships lost in site 0 |
| --- | --- | --- | --- | --- | --- |
| `4f79e36`, four runs | 42 to 44 | 27,652 to 46,730 | | 809 to 1,219 | Not measured |
| `08ae775`, share fixed at 1 | 56 | 4,449 | 800 or more | 3,164 | 0 |
| `08ae775`: +0.02, or x0.7 when late | Over 90 | 0 until then | 42 to 318 | | 0 |
| `08ae775` with x1.1, or x0.85 when late | Over 90 | 0 until then | 38 to 124 | | 0 |
| `41776fe`: a cut in proportion to the late requests | 50, 60 | **14,698; 11,782** | 61 to 101 | 1,132; 1,225 | **2; 2** |

- Slices and credit alone are not enough: at a share of 1 the nodes are overloaded.
- Both first controllers stayed near the least share, probably because late requests come in bursts even without background work.
- In the last row, the worst windows are those around the admission. The simulator shows the same, but the cause here was not profiled, and the
  counter of leaderships includes planned hand-overs. The lag took another 61 and 72 s to fall under a second; the smaller admissions may have slowed that.
  A third run had not finished when it was stopped, 230 s after the cluster's start, and left no figures.

### Other work

1 site of 3 nodes, 200,000 records, 16,800 requests a second. No request failed. The target was twice the normal p99.

| Worst p99 | `4f79e36`, one run | `41776fe`, three runs |
| --- | --- | --- |
| Normal, just before | 10 | 12, 9, 10 |
| Index build | 32, in 5 s | 14, 22, 15, in 9 to 13 s; 27 just after the first |
| The first 19 s of a backup | 387 | 56, 71, 76 |
| Refill of a wiped node, on a cold JVM | 836 | 670, 960, 630 |

The two other nodes carry 90% of their capacity during the refill. The second run lowered the priority of the reading threads, which gained nothing and was not kept.
An earlier series was discarded, because its generator had 2 cores and saturated them.

An idle node of 5 x 3 with TLS took 3.3% to 3.7% of a core, against 3.0% to 3.3% for `4f79e36` at the same time, on a busy machine. The target of 2% is missed.

## Classes

Classes that have work divide the share by weight. They load their data from the disk on other threads.

| Class | Weight | Work |
| --- | --- | --- |
| `log_apply`, `remote_apply` | Foreground | Local writes; changes that other sites stream |
| `long_request` | 16 | The later steps of a scan, a large count or a verification |
| `catch_up_receive`, `catch_up_send` | 16, 8 | A heal, first sync or restore |
| `snapshot_install`, `snapshot_send` | 16, 16 | Moving or refilling a replica |
| `index_build` | 8 | |
| `backup` | 4 | |
| `write_back` | 2 | Storing the rows of an admitted catch-up |
| `cleanup` | 2 | Floor pruning, purges, index flushes, clearing removed replicas |
| `scrub` | 1 | |

[Later changes](background-disturbances.md) removed the failed requests of the heal test, and put replays under the share.

On Linux, checkpoints, compactions, the audit log, G1's marking and, after the warm-up, the JIT compiler run at a nice value 10 above the shards'.
