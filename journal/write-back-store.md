# A write buffer and checkpoints in front of RocksDB

## Problem

Every write is applied on 15 replicas. A RocksDB read-modify-write of a 2 KB record had measured 31
to 76 µs of CPU, against a budget of about 10 µs per replica. The Raft log already makes a write
durable, so RocksDB does not have to see each one.

## Design

State machines write to a heap buffer. A checkpoint hands the frozen buffer to a background thread,
which writes one batch and flushes all column families atomically. Records enter the buffer as
immutable objects and are encoded on that thread. Reading and replacing a cached record costs 0.8 µs.

Set aside without building them:

- **Dirty records in the record cache, moved to the buffer at each checkpoint.** The move would stall
  the shard for one insertion per dirty record, and each snapshot would need a flush first.
- **A persistent tree as the buffer**, for free snapshots. Every overwrite would walk the tree. The
  buffer is a hash map plus a tree that a key enters once; a snapshot freezes it and starts another.
- **Sorting the buffer lazily.** The first scan would sort a whole buffer on the shard thread. The
  price of sorting eagerly is visible: `TreeMap.put` and its comparator are about 10% of the
  benchmark's main thread.
- **Ingesting SST files.** The Java binding cannot ingest into several column families atomically, or
  put a range deletion into such a file.

## Compaction is the largest cost

In a profile of `StorageBenchmark registry`, compaction took 6,637 samples, against 1,050 for flushes,
998 for the checkpoint thread and 1,849 for garbage collection. The table gives the CPU of all threads
but the shard's, in µs per write, over two consecutive phases of the write mix (1 and 1.5 million
writes to 1 million records). Variants ran side by side on a loaded machine. Six identical runs spread
over 50 to 53 and 42 to 45.

| Variant | Phase 1 | Phase 2 | Disk, MB |
| --- | --- | --- | --- |
| Leveled, 4 level-0 files, checkpoints at 32 MiB | 47 | 44 | 1,422 |
| 16 level-0 files for records, 8 for term rows (two runs) | 33, 38 | 28, 30 | 1,573, 1,577 |
| The same, with a 1 GiB base level | 43 | 27 | 1,765 |
| Universal compaction, 100% size amplification | 29 | 19 | 1,832 |
| BlobDB for records, default garbage collection | 41 | 35 | 1,458 |
| Checkpoints at 128 MiB alone | 29 | 23 | 1,394 |
| 16 level-0 files, checkpoints at 128 MiB | 29 | 24 | 1,476 |
| 16 level-0 files, 1 GiB base level, checkpoints at 128 MiB | 19 | 20 | 1,762 |

Chosen: leveled compaction with 16 level-0 files for tables that serve point reads. Tables that serve
seeks keep 4, since a seek opens every level-0 file. Universal compaction is cheaper, but it used 29%
more disk, and compacting one key for an erasure would rewrite the whole column family. Larger
checkpoints gain as much without either cost; they need heap and a longer replay.

Wrong guess: that coalescing would bring the average write near 10 µs. With Zipf keys over a million
records, a large share of writes is still the first to its key since the last checkpoint. The mix costs
22 to 31 µs on the shard thread, mostly index maintenance and RocksDB reads after cache misses, plus
the background work above.

Delta chains, a larger base level and 8 level-0 files have since replaced that choice; see [delta-chains.md](delta-chains.md).

## Disk full

The Java binding has no `resume()`. The engine repeats the batch and the flush, which is idempotent,
until RocksDB's own recovery has found free space. On a 400 MB tmpfs that was filled to leave 0, 3 and
12 MB, checkpoints waited, reads went on, and all checkpoints completed 2.5 to 3.0 s after the space
was freed. All 60,000 rows were present after a reopen.

A node could not *start* with no free space: RocksDB writes a manifest and an options file when it opens, and its 18 MiB
library is extracted to the temporary directory. Opening read-only would need a second mode for the whole store. Instead each node
keeps a reserve file and deletes it to start; without one, it waits for space. `FullDiskTest` fills a tmpfs, which needs root.
That test also showed that a leader counted a follower that was down as having space. With the other one full, it accepted
writes that could not commit, so they ended as `outcome_unknown` instead of `disk_full`.

## Memory and snapshots

| Memory | Bound |
| --- | --- |
| RocksDB blocks, filters and file indexes | One native budget for all shards of a node |
| The [filter of record keys](key-filter.md) | Native: 1 to 3 bytes per record, and at least 2 MiB; a second one while it is replaced |
| RocksDB batch and memtables | Native, each the size of one checkpoint |
| Cached records; buffered index changes; cached posting blocks | One heap budget per shard, and [a share of the native one](caches-and-followers.md#changes) |
| Index leaves | On the heap: an estimated 150 bytes per block of a few hundred postings, with 12 partitions per shard |
| Write buffers | A checkpoint starts at `Tuning.checkpointBytes`, and applying waits at three times that |
| Buffers that snapshots retain | Deducted from the write buffers' budget, which keeps at least an eighth of its size |

A snapshot is the frozen buffers plus a RocksDB snapshot. It copies nothing, but keeps those buffers
in memory and overwritten data on disk until it is closed.

## Keys

| Table | Key | Value |
| --- | --- | --- |
| `records` | partition, table, key | The merged record, then its latest deltas and joins |
| `posting_blocks` | index id, lower bound | Up to 4 KiB of sorted postings |
| `postings` | index id, `h`, lower bound | The block's header: counts per partition, and a position in the log |
| `postings` | index id, `l`, position | A chunk of the index's log of changes |
| `postings` | list id, partition, table, key | Empty: the lists of conflicts and of orphan counter floors |
| `staging` | partition, table, key | What the write-back of a [prepared record](prepared-records.md) must do |

A file is compacted at once if 75% of 2,048 consecutive entries are deletions. A purge adds 128 MiB/s to the [write rate](paced-writes.md).
