# The cost of a healed row

## Problem

On [5 x 3 machines](catch-up-rounds.md#on-separate-machines), 2.25 million rows took 117 s with writes stopped, against a target of 60. At the peak write rate
the first round alone took 522 s, against 120 s for the whole heal. Every replica read, decoded, joined and indexed each row on the shard's thread, while three of eight cores were idle.

This entry describes 32b119a3 and earlier builds. [deferred-joins.md](deferred-joins.md), [leaf-merges.md](leaf-merges.md) and [heal-budget.md](heal-budget.md) continue it.

## Roofline

| Limit | Per row | For 2.25 million rows |
| --- | --- | --- |
| A link of 75 Mbit/s | 174 bytes | 42 s |
| 4 shards, before | 62 µs to stage | 35 s with the whole thread, and 350 s with the least background share of 0.1 |
| 4 shards, now | 19 µs to stage; about 36 µs for all of the receiver's work under load | 11 s with the whole thread, and 200 s with that share |

So the link limits an unloaded heal, and the share a loaded one. A first round of 90 s at that share needs 16 µs per row, and the posting trees alone take 13.

## Options

`curie bench --workload heal --records 300000` on two sites of three nodes, on one busy machine, under async-profiler. Cells are µs of CPU per row and replica, from one
run each. About 21 µs of each total is the JIT compiler. The last two builds also write the postings of conflict lists, which doubled the changes to the trees.

| Option | Total | Shard | Of it, staging | Of it, write-back | First round | Disk writes |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 202 | 107 | 62 | 15 | 32 s | 3.7 KB |
| Every replica reads and joins on reader threads (`28733df5`) | 193 | 58 | 16 | | 26 to 29 s | |
| Only the leader does, and logs the result (`552689ec`) | 204 | | 26 | 33 | 16 to 18 s | 6.0 KB |
| The same, with tags removed by a sweep (`31885e1c`). Chosen. | 160 | 52 | 23 | 8 | 18 s | 4.2 KB |

Of the first 62 µs, the RocksDB read took 26, the postings 14, the join 9 and decoding 5. Outside the shard, compactions took 31, the source 16, the log 10 and flushes 8.

**The leader plans.** Reader threads join a chunk of 64 rows with a snapshot of their records. The log entry then carries each row with its changes to the postings,
and a replica appends it without reading the record. A replica joins a row itself if the key has changed since the snapshot, or if its indexes differ from the plan's.
The simulator runs the same code, with the reader threads as delayed tasks.

**Tags are swept in key order.** The write-back used to look up each tagged posting, in the order of the records. A tag now means a pending addition or removal, and each replica
resolves them leaf by leaf, outside the log.

| Read, µs per key | Point read | Multi-get | Multi-get without caching blocks | Cursor without caching blocks |
| --- | --- | --- | --- | --- |
| Every key | 11.5 | 7.6 | 6.4 | 4.8 |
| Every 4th | 15.5 | 11.6 | 6.9 | 13.8 |
| Every 13th, as in the registry's split | 18.4 | 13.6 | 11.4 | 18.6 |
| Every 100th | 19.2 | 13.4 | 8.2 | 22.2 |

Source and receiver use the third column. Ingesting sorted files was not built. It would save the flush, 5 µs, but neither the compaction, 22 µs, nor the posting trees.

**Wrong guesses.**

- That moving the work off the shard would be enough. It halved the shard's time, but three replicas still did the same work, and the round shrank by only 10% to 20%.
- That RocksJava's `multiGetAsList` throws on a damaged block. It returns null, as for an absent key. A test found that, and each null is now confirmed by a point read.
- That reader threads should be charged to the background share. That held a loaded heal on 2 x 3 machines to 6,000 rows a second. Uncharged it reached 28,000, with twice the normal p99.

## On separate machines

The machines and the data are those of [catch-up-rounds.md](catch-up-rounds.md#on-separate-machines). Each run is single. No request failed, and no checked answer was wrong.

| | Writes stopped | Writes stopped, page cache evicted | 25,000 operations/s, 45% writes |
| --- | --- | --- | --- |
| Build | The sweep, with 24 entries of credit | `06913fd7`, with 8 | `31885e1c`, with 24 |
| Identical answers | 66 s | 74 s; 58 s for the smaller side | 386 s; 261 s for the smaller side |
| Written back | 76 s | 98 s | 467 s |
| CPU and disk writes per row and replica | 139 µs, 3.8 KB | 154 µs, 3.8 KB | |
| Bytes on the wire | 1.20x | 1.20x | |
| Leader changes | 35 | 4 | 69 |
| Visibility between connected sites: p99, maximum | 0.96, 2.3 s | 0.72, 1.4 s | 0.69, 2.8 s |
| Final comparison | Stopped unfinished | Equal | Stopped unfinished |

The first run had a profiler on five nodes, and its 139 µs include 57 s of idling. One node's profile sums to 108 µs: the shard 41, compactions 22, planning 15, the source 9, flushes 5 and the log 3.
One side's round took 47 s, near the link's limit. The other's took 62 s, limited by one node's CPU. The second run evicted the store's files twice a second, but the hosts may have cached them.
No run of the last build had a warm page cache.

Under load the slower side's rounds took 292, 60, 16, 5.7, 2.6, 2.2, 1.6, 1.4 and 1.2 s, and the lag was normal 5 s after the admission. The links were uncapped after 360 s.
The share stayed between 0.10 and 0.15. The write p99 was 33 ms before the split and 88 ms over the heal. Most windows of 10 s had 45 to 60 ms, and several 80 to 153.
Two had 874 and 1,086 ms, with no stall in any server's metrics; we did not find why.

A least share of 0.25 was tried for 30 s. Its three windows had 84, 705 and 67 ms, against 26. It stays at 0.1.

## Leader changes

The first run's 35 changes were planned transfers, not elections. Each followed a shard's being judged [slower than its peers](load-balance.md). No loop iteration took over 400 ms,
and no collection 100 ms. A heal runs at the pace of the slowest replica, so the credit of all leaders queues there, and that replica looks slower than it is.
The credit is now 8 entries instead of 24. The one run with that had 4 changes, and judged no shard slow during the heal. We did not trace those 4.

The earlier run with 10 changes and a visibility of 6.4 s also had one slow node. We infer the same cause, but did not reproduce its 6.4 s.

## Other figures of 0.1.0

[The same commands](figures-0.1.0.md#healing) ran once each with `06913fd7`, on one virtual machine of 8 cores.

| Figure | Target | Now | 0.1.0 |
| --- | --- | --- | --- |
| 100 writes per key against 1: time, bytes | 1.2x | 1.12x, 1.18x, with links of 1 Gbit/s | 1.17x, 1.14x |
| Disk after 20 million writes to 100,000 keys in a split | Follows the keys | 4.2 GB; 1.1 before | 3.5 to 5.9 GB |
| After deleting 90% of 1 million records | No tombstone; 1.3x the disk of a fresh load | None; **5.0x** after 60 s: 5,880 MB | None; 1.24x |
| Term of 5 million records against a full scan | Equal | Equal | Equal |
| Its first page and count just after the heal, p99 | 10 ms | **92 and 97 ms** | 16 and 15 ms |
| The same after removing 99% | 10 ms | 2.1 and 2.1 ms | 1.6 and 1.4 ms |
| Writes to it, against cold terms | 0.9x | **0.84x**: 43,643 and 51,802/s | 1.34x |

Replication fell behind in the cold phase, by up to 14 s, so that rate omits some of its work. During the bulk removal it fell 124 s behind.
Compactions on an idle node are [paced](paced-writes.md), and wrote about 2 MB/s each. In a second run, on a busy machine, the disk fell from 7.4 GB after 60 s to 0.95 GB after about 205 s.
That run's count of tombstones timed out with `no_quorum`; the first run's took 15 s.
The deletes ran with `--bulks-in-flight 8`. With the default of 48, 18 of 900 bulks timed out, at 15,000 deletes a second. `EncodingSizeTest` still bounds the causal metadata at 32 bytes plus 12 per dot.

## Discarding on slow disks

From the tag sweep on, `AbandonedRestoreTest` failed: with 100 ms per sync, discarding 25,000 staged rows took over a minute. A discard now takes the write-back's 96 keys
per step instead of 24, and the unchanged test passes. The cause was found later: the first step waits for the sweep, which read four blocks per wait for the disk, and so took 36 s.
It now reads 64 ahead, and the test bounds the whole discarding, which takes 11 s.
