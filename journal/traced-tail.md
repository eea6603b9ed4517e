# What makes the p99 of the reference run

## Method

A temporary patch recorded, on one clock, each request at the client, and in each node each iteration, merge slice, commit, checkpoint and safepoint, and the time that the shard and the log's thread waited for their core.
A request over 10 ms got the first cause in the table that overlapped it on any node of its site. Overlap does not prove cause, and waits for a core overlap a quarter of all requests.
The reference set-up ran with 200,000 records on an idle machine, for 28 s per rate, while it rotated the variants of [pacing](frames-per-operation.md). Another run, on a contended host, was discarded.

## Results

| Percent of requests over 10 ms | Writes, 45,000/s | Reads | Pages | Writes, 25,000/s | Reads | Pages |
| --- | --- | --- | --- | --- | --- | --- |
| The load generator was late | 0.01 | 0 | 0 | 0.01 | 0 | 0 |
| A young pause, or the 10 ms after it | 0.68 | 0.39 | 1.16 | 0.22 | 0.12 | 0.36 |
| Saving the state for a checkpoint | 0.08 | 0.03 | 0.11 | 0.05 | 0.01 | 0.05 |
| A shard waited over 2 ms for its core | 5.83 | 1.35 | 5.34 | 0.72 | 0.11 | 0.48 |
| An iteration of over 3 ms of CPU time | 0.17 | 0.04 | 0.17 | 0.01 | 0.01 | 0.02 |
| A running checkpoint | 0.19 | 0.02 | 0.21 | 0.04 | 0 | 0.01 |
| A commit of over 5 ms | 0.20 | 0.04 | 0.15 | 0.03 | 0 | 0.01 |
| A merge slice | 0.18 | 0.02 | 0.23 | 0.01 | 0.01 | 0.03 |
| None of these | 0.05 | 0.03 | 0.04 | 0.06 | 0.06 | 0.09 |
| **p99, ms** | 16.4 | 12.4 | 19.2 | 10.3 | 7.1 | 10.1 |

**The target of 10 ms at 45,000/s is missed for two separate reasons,** and admissions and checkpoints' stalls are not among them.

- **The core is 94% busy.** In a later run the shard took 68.5% of it, the log's thread 14.7%, the compiler 3.4%, and checkpoints and compaction 5%. A runnable shard waited for 20% of the time, and the kernel's tick is 4 ms.
- **Young pauses alone exceed 1% of the pages.** One comes every 5 s and stops the node for 14 ms, and a page needs all three nodes. It copies 19 MB in 6 ms, scans cards for 2 ms, and has 3 ms of fixed work.

In that later run, 30,000/s had a p99 of 21 ms in all five sites at once. The collector of value files ran in that phase only, and the sites share a disk. The host may also have disturbed it; the cause is not known.

## Changes

| Change | Its own effect |
| --- | --- |
| A time slice of 0.1 ms for the log's thread, so that it preempts the shard | At 45,000/s its p99 wait for the core per commit fell from 5.1 to 2.0 ms, and a commit's p99 from 7.4 to 5.5 ms. The p99 of writes, reads and pages outside pauses fell from 16.8, 12.4 and 18.1 to 15.0, 11.2 and 16.8 ms. At 25,000/s the requests gained nothing measurable. |
| A client's group of idempotency records is stored when its next one opens | Encoding those groups was half of a checkpoint's stall in a profile of 60% writes. The median stall in the reference set-up is still 4 to 10 ms, against 10 to 12 on a contended host, so no gain is shown. |

## What gained nothing

Each variant had one site of one cluster at 45,000/s, for one phase.

| Variant | Effect | p99 of writes, reads and pages, ms |
| --- | --- | --- |
| Two sites with the default collector options | Pauses of 13 and 15 ms | 15.5, 11.8, 17.4 and 16.8, 12.0, 18.8 |
| Promotion at the first pause | 11 ms | 15.4, 11.4, 16.9 |
| 30% of the heap young instead of 15% | 17 ms | 16.9, 13.2, 24.1 |
| Both | 18 ms, half as often | 16.6, 12.8, 19.6 |
| The default scheduling, in the later run | 26% of the requests met a wait for the core | 17.2, 13.8, 18.2 |
| A slice of 0.7 ms for the shard | 25% | 17.8, 14.4, 18.8 |
| And background threads in `SCHED_BATCH` | 25% | 20.5, 16.9, 22.3 |
| Background threads at nice 19 | 21%; checkpoints take 16 s instead of 10 | 19.5, 15.4, 20.4 |
| Background threads in `SCHED_IDLE` | 16%; checkpoints take 17 s | 17.5, 14.3, 21.4 |

## What remains

- **The log's thread.** It makes 500 commits a second of 290 µs of CPU time each. On this ext4 without a journal, a commit is up to six requests to the device, because each `fdatasync` also writes the inode.
  Linked `io_uring` requests could run a commit's writes and syncs without waking a thread in between. Containers often forbid `io_uring`, so the thread would have to stay beside it.
- **Pauses.** No single structure dominated two profiles of live objects, which were not exact. A node with a second core could collect with two threads.
