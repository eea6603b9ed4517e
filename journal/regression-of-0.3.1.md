# Why 0.3.1 was slower than 0.3.0

## Problem

In three alternating reference runs, 0.3.1 cost 228 µs per operation against 173, and its p99 at 45,000/s was 38 ms against 22. A prototype that removed only the audit log's hand-off had shown no gain on a contended host.

## Method

Timing on a shared machine hides such differences, so we compared profiles: each class's share of the shard's samples and of its allocation, in both releases.
Two sites of three nodes ran on five busy cores, with 38% writes, 60,000 records and 80 s of warm-up. No bisection was needed, because the classes that are new in 0.3.1 stand out.

| Cause | Share of the CPU in 0.3.1 | KB per operation, 0.3.0; 0.3.1 | Change |
| --- | --- | --- | --- |
| Each response and each write's start waited for the audit log's thread. Each batch cost two wake-ups, a system call, and four copies of its lines. | 6.8%, from 2.1% | 0.3; 3.3 | [The shard writes the journal](#the-audit-journal) |
| `CLOCK_BOOTTIME` was read through a heap array and a memory segment | 0.8% | 0.1; 1.2, with the loop | A native buffer per thread |
| Streams on the request path: a write's edits and removal entries, a read's counters, an index's predecessors, a count's policy | 1.6% | About 0.8 | Loops, and early returns |
| Each edit encoded its path once more, to look for a retracted ancestor | 0.3% | About 0.3 | A top-level field has no ancestor |
| A write that only removes leaves an entry, whose pruning rewrites the record | 10% more store writes | 0.9; 1.3, with the other lists | None: entity tags need it |
| More code to compile, on the shard's core | 20%, from 12%, in that slow set-up | | [The AOT cache](aot-cache.md) |

In all, allocation had risen from 30.7 to 38.4 KB in that set-up. **The regression has no single cause.** The audit log was the largest, and the rest is the sum of many fixes that each added a check.

## The audit journal

An event must survive a crash of the process before its response leaves. Memory that is mapped to a file does that without a system call.

Each shard encodes an event as its final JSON line, and copies that into a mapped ring of 4 MiB. Every 125 ms the log's thread compresses the new records, and then advances the ring's start.
A write's start is a record like any other, which the shard cancels in place once the write's own event is safe. So there are no ids to match, and a start that is still there after a whole period, or after a crash, simply enters the log.

| Option | Verdict |
| --- | --- |
| The shard calls `write` once per iteration | No. A slow disk would block the shard in each iteration. |
| Binary records, which the log's thread converts | No. It adds a pass and a format, and the shard would save little. |
| Fragments of events that exceed the ring | No. Such events, those of a full ring and the keys of backups wait for the log's thread as before. |

The ring's file is written whole when it is created, so a full disk cannot fail an append, except on a copy-on-write file system. A page that the kernel has written back faults at its next store, and a hanging disk can then block the shard.
The log is on the same disk as the shard's write-ahead log, and peers treat such a shard like a paused one. We did not measure those faults.

The audit stage fell from 6.8% to 2.8% of the CPU, and from 3.3 to 0.4 KB. While the files cannot be written, the ring now also keeps the events of repairs across a stop.

## Decoding each command once

A write to an uncached record was decoded for its load, to find its idempotency record, and again when it was applied. So were admissions and prunings. `DecodedCommands` now keeps up to eight commands of at most 1 KiB per partition.
All of loading is 0.9% of a profile with cached data, so no gain was measurable. The larger cost is that all three replicas decode and evaluate each write, which takes 9 µs per operation in the reference run.
