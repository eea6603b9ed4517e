# Fixed costs and the p99 of the reference run

## Problem

After the [first changes for speed](reference-runs.md), an operation cost 200 µs at saturation, but 303 µs at 45,000 operations/s. The p99 was 47 ms there,
and 13 ms even at 9,000/s. The target is 10 ms at 45,000/s.

## Where the time went

`curie bench --profiler` [now reports](../docs/benchmarks.md#where-the-cpu-time-goes) stages and counts. These are medians of three shortened reference runs of 1e43fcac, on
32 idle cores: 60,000 records, 45 s of warm-up and 7 s a phase, with the profiler on. They were less warm than a full run, and the last phase met no checkpoint.

| µs per operation | Saturation, 53,400/s | 9,000/s | 45,000/s |
| --- | --- | --- | --- |
| Applying and staging | 68 | 98 | 76 |
| Reads and queries | 28 | 45 | 32 |
| Socket calls, epoll and TLS | 31 | 268 | 62 |
| The log and its thread | 18 | 137 | 31 |
| Loop, Raft, barriers and peer codec | 21 | 106 | 30 |
| Client codec, routing and audit | 15 | 35 | 19 |
| Streams and epochs | 7 | 31 | 9 |
| Checkpoints and compaction | 21 | 46 | 4 |
| Compiler | 44 | 72 | 22 |
| Collector | 2 | 2 | 1 |
| **Measured total** | **262** | **933** | **313** |
| Loop iterations | 0.23 | 4.4 | 0.61 |
| Peer frames | 0.39 | 4.2 | 1.00 |
| Log commits | 0.070 | 0.67 | 0.131 |

A frame costs about 50 µs at its two ends, and a commit about 200 µs, almost whatever they carry. A node made 400 commits a second at both open-loop rates.
These costs expand into idle time and shrink under load, so **a core that is busy at 45,000/s is not what makes the p99**. The Java code of the request path had no hot spot.

## What was changed

With the first three of these changes, and others to the store and the streams, three shortened reference runs had a p99 of 10.2 to 11.6 ms at 9,000/s and of 29 to 31 ms at 45,000/s.
**The target is missed**, and [a later trace](traced-tail.md) shows why. No reference run separates the changes. The figures below are from a shared machine or from the simulator.

### Compilers yield once their backlog has ended

`BackgroundThreads` lowered the compilers' priority after 40 s of their CPU time. With less inlining they need only about 23 s, so they kept it through a whole benchmark,
while still taking 4% to 7% of a core. A C program showed the effect. One thread served Poisson arrivals at 36% of a core, beside a thread that never slept (Linux 7.3, three runs):

| The other thread | p99, ms |
| --- | --- |
| None | 0.7 to 0.8 |
| At the same priority | 6.4 to 7.0 |
| **At nice 10** | 0.7 |
| At nice 19; in `SCHED_IDLE` | 0.7; 0.7 to 0.8 |
| At nice 10, with a scheduler slice of 0.1 or 0.3 ms for either thread or both | 3.2 to 3.8 |

We had expected short slices to help. They made it worse. The compilers now yield once they have run for 10 s, and were neither running nor waiting for a third of a 5 s scan.
That [slowed the reference run](flat-profile.md#the-regression-was-the-compiler), until they regained their priority with each new backlog.

The collector of value files was missing from the list of background threads too. That list now names the threads that requests wait for, so a new thread is lowered by default.

### Merges follow the output

Every 100 ms all replicas merge an admission, which at 45,000/s is an estimated 18 ms of work. Requests may overtake it, but its slices ran *before* each iteration's output, and each
was as long as the rest of the iteration. That doubled every iteration during a merge, and after a collector's pause it added a slice as long as the pause.

Work that delays no log entry now runs after the output. Its slices start at 0.3 ms, and reach the old half of the time after 50 ms.

The first version failed `OverloadTest`: queries waited for a replayed backlog whose merge took 550 ms. So a slice also grows by a tenth of the time beyond those 50 ms.

| That test's longest request, ms, for several seeds; its limit is 250 | |
| --- | --- |
| Before | 88, 50, 285, 176 |
| Half of the time after 0; 20; 50 ms | 317, 296, 163, 82; 185, 104, 164, 119; 326, 262, 64, 356 |
| After 50 ms, and then longer by up to 3 ms | 96, 150, 229, 124, 90, 195 |
| **By up to 10 ms** | 150, 91, 157, 147, 157, 133 |
| By up to 20 ms | 181, 93, 185, 169, 184, 168 |

### Sockets are polled between the tasks of a chain

A thread that sampled every iteration longer than 3 ms found some of 109 to 169 ms during scans. A scan's step asks a reader thread for rows, whose completion is the next task.
If it arrives before the step has returned, Netty runs it at once, and goes on for up to a second. `ShardLoop` now runs only the tasks that were queued when it began.

### The end mark bypasses the page cache

A C loop committed 4 KiB frames on ext4 in a virtual machine, with the variants in turn, in three runs:

| Commit | Mean µs | CPU µs |
| --- | --- | --- |
| Direct frame, sync, buffered mark, sync | 946, 697, 1,006 | 187, 190, 210 |
| **The mark direct too** | 814, 612, 794 | 174, 165, 186 |
| Both with `O_DSYNC` | 682, 628, 777 | 165, 167, 188 |
| One cycle of a pipeline: a frame, the previous frame's mark, one sync | 581, 542, 593 | 123, 126, 142 |
| One write and one sync, which is [not enough](log-tail.md#why-one-sync-was-not-enough) | 601, 383, 543 | 95, 91, 102 |

**The pipeline was not built.** A frame needs two cycles, which take about 1,140 µs against 740. The log's thread was idle for 40% of the time, so at 45,000/s many frames would pay
for both cycles themselves, and under a steady stream the cycles would run back to back and use more CPU than today. The mark would also have to move into the segment, and be lost with it.

Two stalls that the sampler showed were removed without a measurement of their own. The shard waited for the lock of the log thread's queue while that thread was preempted; the queue now has no lock.
And a checkpoint encoded each group of idempotency records through a stream.

## What gained nothing

Three sites of one node, with a core and 2,800 MiB each, served 8,000 operations/s of which 60% were writes. Each variant ran once.

**A smaller young generation** (f416ec45: at least 128 MiB per shard instead of 15% of the heap, and a goal of 5 ms). The mean pause fell only from 9.4 to 7.6 ms, and there were 3.7 times as many.
With 420 MiB, about 13 MB survive each pause. By the allocation profile, half of that is the chunks of the delta logs; the read cache and changed posting leaves are other parts.
Raft's entries are dropped every 50 ms, so reusing their buffers would save little. About 4 ms of a pause remain when nothing survives.

**Saving one partition per iteration** before a checkpoint (1fb71187). One site ran without it, and two with it. The final pass took about 5 ms in the median with 12 partitions, and about 10 ms with 80, in all three sites.
Those medians include checkpoints that a caller awaited, which were not spread. In another run, the samples of such stalls were mostly in `IdempotencyTable.save`.

**ZGC**, alternately with the three reference runs above: a p99 of 111 to 213 ms at 45,000/s against 48 to 61, and of 21 to 23 ms at 9,000/s against 11 to 12.

## What remains

| Idea | Expected gain | Obstacle |
| --- | --- | --- |
| Keep the delta logs' chunks in reused buffers | About 2 ms of a 9 ms pause | `SequenceLog.read` returns views of a chunk. Each holder must first be shown to end before the chunk's truncation. |
| No heartbeat and no tick for an [idle group](read-barriers.md#what-remains) | About 1%. With 80 groups and 3,000 operations/s per node, ticks took 0.4% of the CPU, and all of Raft 4%. | It changes failure detection. |
| Binary audit records | At most 4 µs | Operators read the files with `zstdcat`. |

Asking one follower, and one round in flight per peer, [were built later](frames-per-operation.md).
