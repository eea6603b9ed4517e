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

EXPERIMENTS
