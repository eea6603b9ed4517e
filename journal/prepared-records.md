# Exact queries during a heal

## Problem

One epoch admits a whole catch-up, but its rows were joined and indexed afterwards. Meanwhile a page checked each hit against its
pending row, within a budget, and omitted the rest. With 8,000 records changed in an unindexed field, a paged query returned 809 of
8,020 keys and ended with a null cursor. Both checkers excused any page that reported `indexing`, so no test noticed.

No budget could fix that: a key that enters a term has no posting to check. The postings must exist before the admission.

## Options

| Option | Outcome |
| --- | --- |
| Hold queries until the rows are applied | Not built. Minutes without dashboards. |
| Store each joined record in `staging`, and copy it back | Not built. It writes a 2 KB record twice for a 0.4 KB row. |
| Keep the diff in `staging`, tag the postings, and join again on each read until the write-back | Prototyped, and exact. But scans, pins, index builds, the scrub and overflow postings each need an overlay, and a read costs two lookups. |
| Prepare outside the log, at each replica's pace | Not built. It needs its own progress record, and a replica that is behind must pass queries on. A [bounded queue](deferred-joins.md) later needed neither. |
| Append the join to the record's own row when the log stages it, hidden by a generation number | Chosen. One decoder decides visibility, so every reader of a store or snapshot is right without knowing about heals. |

## What made it small

**The hidden version is a replica.** Its causal context is the partition's sequences plus the pins. A later delta is applied to it
unless a pin covers the delta's dot, so no diff is kept, and the next round's row is just another join. The exception matters for a
key without a row: the source may have deleted what a third site's stream is about to deliver.

**Cursors filter the tags.** A posting that only one version has carries one of two tags, and a leaf counts each tag separately in
two spare bits of its cells. Pages, counts and checks needed no change. The term directory lists hidden terms too, since it may
name too many partitions.

**The write-back reads no record.** A [sweep](heal-throughput.md#options) resolves the tagged postings, and the join stays in the row. A row is rewritten
only if it must lose data or has become expensive to read. The limit for ordinary delta chains, a third of the record, would have
rewritten nearly every row that both sides had edited.

**The feed takes one entry.** Staged keys collect in a second log, and the admission appends a reference to all of them. The change
index is written at staging, because it may list too much.

A full sync cannot find the keys that its source lacks while it stages a chunk: any number of them lie between two rows. A sweep
in bounded steps follows the last chunk instead.

## Measurements

`curie bench --workload heal --records 200000` on two sites of three nodes, on one machine of 32 cores with a load average of 50 to 80.
Every row changes two of three indexes. Three alternating runs each, from the catch-up's start to the end of the write-back.

| | Keys missed by a probe | Identical answers after | Disk writes per row and replica | CPU per row and replica |
| --- | --- | --- | --- | --- |
| Join after the admission | 173, 175, 170 | 28, 28, 26 s | 5.3, 5.4, 5.3 KB | 197, 191, 186 µs |
| Prepared records | 0, 0, 0 | 20, 27, 25 s | 2.8, 2.2, 3.3 KB | 183, 210, 235 µs |

The guess that appending would also save CPU was wrong, and the write-back ends 5 to 8 s after the answers agree.
Of the first run's 183 µs the shard took 85, the JIT compiler 36, flushes and
compactions 24, and the source's reads 11. `ReplicaBenchmark heal` times the storage alone, at 66 to 69 µs on the shard's thread:
45% is the one RocksDB read, 16% the posting trees, and 10% the join. The write-back is 9 µs of it.

[heal-throughput.md](heal-throughput.md) has the later figures.

A cached write to an unindexed field takes 3 µs. On a prepared key it took 8.8 to 9.6 µs, and 6.3 to 7.5 µs once it skipped the
postings that neither version changes (three alternating runs, in memory).

## Faults found on the way

| Fault | Found by |
| --- | --- |
| Two versions can have postings with one key and different flags. A leaf split between them had no separating bound. | `IndexModelTest`, in every seed with arrays |
| One log entry can pass both an admission and a later pin. The pin was taken first, and lacked the catch-up. | Reading |
| A source that replays its log after an upgrade takes the same pin again. The guess was that a restart always loses it, so the receiver ignored its chunks for good. | 9 of 86 disk images of release 0.1.0, taken throughout two heals |

## Costs

- A leaf with a changed posting is written twice: with the tag, and by the sweep.
- An abort rewrites every prepared row, and the next transfer waits for that.
- A read that misses the cache repeats the join until the record's next write.
- A catch-up that release 0.1.0 staged is finished that release's way, and its partition refuses queries and scans while the rows are
  joined. Converting the rows at the start would give replicas with different checkpoints different feed positions.

## Steps

| Step | Record's row | Postings and list entries |
| --- | --- | --- |
| Stage a row | Read once, by the leader; the join is appended, marked with the partition's **generation** | Those that only one version has get a tag. Leaves count each tag separately. |
| Write to the key | The delta applies to both versions | Updated for both |
| Admit or abort | Unchanged. One row per partition tells readers which generation and which tag to skip. | Unchanged |
| Write back | Unchanged, unless it is aborted, deleted, erased, reindexed by a write, large, twice its record's size or has three joins | Each replica's sweep resolves the tags |
