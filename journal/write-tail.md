# What the slowest writes wait for

## Problem

At only 9,000 operations/s on 5 x 3 nodes, writes had a p99 of 17.8 ms, a median of 1.4, and reads a p99 of 4.7
([speed-against-0.1.0.md](speed-against-0.1.0.md)). The suspects were the end mark's sync, the gap between two grants, merges and the collector.

## Method

A temporary patch recorded each write's time in its leader, each stage of each sync, loop iterations, pauses and checkpoints, all on one
monotonic clock. The disk's counters were sampled every 50 ms. 5 x 3 nodes had one core each and one virtual disk, with ext4 mounted with `discard`.
They loaded 250,000 records, ran a closed loop for 25 s, and then 9,000/s for 36 s. The base was 63a26a18.

## Cause: the node's own disk traffic

One run, in windows of 2 s. The two others had the same shape.

| Seconds | 0 to 2 | 2 to 24 | 24 to 28 | 28 to 36 |
| --- | --- | --- | --- | --- |
| Write p99 in the leader, ms | 206 | 4 to 8 | 25, 30 | 4 to 5 |
| Written MiB/s | 36 | 46 to 49 | 123, 228 | 47 to 59 |
| Discarded MiB | 1,390 | 0 | 949 | 31 |
| Nodes in a checkpoint | 1 | 0 | 7, 11 | 0 |

The slowest 1% spent 94% to 100% of their time while their leader's log waited for the disk, at most 3% without a grant, and at most 1% in a
pause of its collector. The log kept only the free segments that the last checkpoint interval had needed. So when the load fell, each node deleted its surplus at once,
and syncs waited for the discards. Checkpoints also coincide, since the nodes get the same writes, and each ran at 12 MiB/s or more although it had 30 s.

Now the limit of free segments falls by one per checkpoint, unless the disk is full. A checkpoint that nobody awaits gets twice its bytes per interval
instead of three times, and at least 2 MiB/s. Snapshot installations, purges and shutdown keep the minimum of 12. The changes were measured only together, in three alternating runs:

| 9,000/s | Before | After |
| --- | --- | --- |
| Write p99 at the client, ms | 16.0; 102; 117 | 8.7; 9.1; 8.7 |
| Read p99 | 6.4; 5.6; 6.3 | 6.1; 6.2; 6.2 |
| Page p99 | 9.0; 9.8; 12.2 | 9.0; 9.4; 9.1 |
| Visibility p99 | 262; 513; 682 | 259; 256; 256 |
| The load before it, s | 43.5; 32.3; 31.2 | 31.8; 35.9; 37.1 |

The load may have become slower: the first run was also the machine's first. After a burst, surplus segments now take minutes to go.
Windows in which compactions delete their inputs still reach 10 to 17 ms.

## What gained nothing

Switches changed the variant in the running cluster, in windows of 2 s in random order: two per variant in each of those six runs, at 30,000/s. Cells are medians of the runs.

| Variant | CPU µs per operation | Syncs/s per node | Sync p99, ms | p99 of writes, reads, pages |
| --- | --- | --- | --- | --- |
| None | 412 | 737 | 4.2 | 20, 16, 25 |
| A read barrier probes one follower | 397 | 747 | 4.0 | 19, 20, 24 |
| Staging waits up to 10 ms for a local write | 408 | 669 | 4.2 | 22, 20, 28 |
| The log's thread has `SCHED_FIFO` | 416 | 770 | 2.6 | 20, 19, 24 |
| Merges pause for 0.3 ms after each 0.15 | 420 | 740 | 4.0 | 19, 16, 32 |
| Grants of 50 ms | 417 | 752 | 4.8 | 24, 20, 26 |

Fewer messages or syncs of one kind hardly move the CPU below saturation, probably because the shard spends the time on more, smaller batches. One probe
would also need a timer that asks the other follower when the first is paused. Pages still waited for merges then; after 73a66e0f, pausing between merges changed
nothing on 2 x 3 nodes (15.1, 12.1, 15.4 against 15.1, 12.3, 15.6).

On one site at 7,500/s, with 27% writes and 18 windows each, the median window had:

| Variant | CPU µs | Syncs/s | p99 of writes, reads, pages |
| --- | --- | --- | --- |
| None | 292 | 1,228 | 5.8, 4.2, 6.5 |
| One of a group's two followers delays its sync by up to 3 ms | 298 | 961 | 6.2, 4.0, 6.6 |
| No periodic sync of the end mark, which is unsafe | 296 | 1,217 | 5.7, 4.3, 6.7 |

A profile of 2 x 3 nodes at 1,830/s per core had 17% in the log's thread and its wake-ups, 15% in writing to sockets, and 11% in polling and reading them.
Decoding requests took 1.4% and the audit thread 0.9%, so passing forwarded writes as bytes and a cheaper audit log were not built.

## Thread priorities

The same site, on another and contended host. Cells are geometric means of 18 windows.

| Variant | p99 of writes, reads, pages |
| --- | --- |
| Equal priorities | 14.6, 10.9, 14.6 |
| Background threads at nice 10, except for the compilers | 12.0, 8.7, 12.4 |
| **The compilers too**, as `BackgroundThreads` does after the warm-up | 9.7, 7.2, 9.6 |
| `SCHED_IDLE` instead | 17.3, 12.6, 16.1; three windows had 400 ms |

So `BackgroundThreads` stays. The compilers reached its 40 s about 45 to 80 s after the start.

Commit 44b0d2ef also gave shards a time slice of 0.4 ms and log writers one of 0.1 ms, so that they preempt other threads. The first ten windows had
shown a fifth off the p99. Longer series on two hosts did not, so it was removed. Cells are the change of the write p99, with its standard error.

| Variant | One site, 55 pairs | 2 x 3 nodes, 50 pairs |
| --- | --- | --- |
| Short slices | -5% ± 6 | +7% ± 6 |
| And `SCHED_BATCH` for background threads | -14% ± 6 | +8% ± 9 |

In ten pairs each, short slices changed neither uniform writes nor multi-gets, but took the write p99 over HTTP from 8.6 to 5.2 ms. They were not tried on 5 x 3 nodes.

## What remains

At 30,000/s reads have a p99 of 16 ms, although iterations have one of 1.4 and syncs of 4.2. So the disk does not set the limit there, and those reads were not
traced. Eight cores do not suffice to study that on 2 x 3 nodes: the load generator on the other two often fell behind at 8,000 to 11,000 operations/s.
