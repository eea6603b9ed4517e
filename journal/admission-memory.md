# The memory of a large admission

This mechanism was replaced by [bounded admissions](bounded-admissions.md).

## Problem

While one partition of a site has no majority, all writes to its other partitions share one epoch. The other sites admit that epoch whole, in all partitions at once.
An [earlier fix](bugs/large-epoch-exhausts-heap.md) left the deltas on the disk, but not their keys. An independent fault test then stopped every node of a healthy site with
`OutOfMemoryError`, and again at each restart: with 260,000 keys of 1,000 bytes, and with 2.4 million of 36 bytes, on 256 MiB of heap.

Heap histograms named the first two holders below. A read of everything that an admission touches found the others.

| Holder | Size | Now |
| --- | --- | --- |
| The set that gave each key one position in the change feed | The key and about 110 bytes | `DeltaIndex` |
| The feed's unsaved chunks, which started no checkpoint | The key | A full chunk moves to the write buffer |
| The hash table that finds a key's deltas | 12 bytes per delta | `DeltaIndex` |
| The sorted keys of a scan, and the set of the system table's keys | All such keys | A cursor on `DeltaIndex` |
| A read during the listing, such as a leader's read of a branch history, finished the listing in one step | The rest of the partition's keys | It scans the deltas and stores nothing; a multi-get is retried |
| A salvage's sorted keys and feed, never released | All keys, twice | `DeltaScanner`: a window of 1 MiB and 2 MiB of hashes per origin, for 16 partitions at a time; no feed |
| A pin after a salvage's deferred admission merged all of it | All records | A salvage skips pins |
| One loaded chunk per log | 64 KiB per partition and origin | 128 chunks per shard |

## Options

| Option | Verdict |
| --- | --- |
| Cap the set, and let the feed repeat keys | Rejected. The hash table still fills 256 MiB at about 10 million deltas (estimate). Replicas that are upgraded at different points of one listing would also get different feed positions. |
| A pool for the hash tables; a partition that does not fit merges in log order | Rejected: its gets and writes would wait for the whole merge. |
| Send an oversized epoch as a catch-up | It would also end the queries' wait, but it changes the protocol between sites. Not built. |
| Keep the index in the store | Chosen. The write buffer already has a bound per shard, checkpoints and back pressure. The rows say exactly whether a key is new, so the feed keeps its meaning, and they survive a restart. |

The saved state has no new field. Adding a delta to the index twice changes nothing, so a replica that finds no row for its last deltas, as after an upgrade, indexes the remaining ones again.
A salvage writes no checkpoint, so it cannot use the index. It reads the admission once for each window instead.

## Results

Two sites of four and three nodes, all on four cores that also ran builds and tests. The receiving nodes have one shard and 256 MiB. One run each.

| Stalled epoch | Before | After |
| --- | --- | --- |
| 260,000 keys of 1,000 bytes, 64 partitions | All three nodes exit | No exit; merged 55 s after the nodes' return |
| 2.4 million keys of 36 bytes, 64 partitions | All three nodes exit | No exit; 175 s |

`AdmissionMemoryTest` walks the objects that a partition retains.

## Cost, and what remains

- Each delta of a large admission costs about two store reads and two writes more, and one read of its header less. Rows that are merged before a checkpoint never reach the disk.
  The `STREAMS` table now has Bloom filters. The time was not measured.
- One bit per delta and one directory entry per 64 KiB of staged deltas stay on the heap: about 0.3% of the epoch's size.
- Queries and scans still wait for the whole merge, and fail after 4 s. With 300,000 stalled writes, 19 of 63 queries failed, and no get or write; the slowest of those took 1.9 s.
- In a salvage, a step of a catch-up that follows a deferred admission in the log still merges it in memory (`AdmissionMemoryTest.salvageWithALaterCatchUpStaysWithinTheBound`, expected to fail).
- From the code: a pin right after such an epoch writes the unpruned keys of one partition to the change index in one step.
