# The term history is an append-only log

## Problem

A paged query needs the [former terms](bugs/moved-key-missed-by-pages.md) of the keys that moved, by key and by term. The first history kept both orders on disk at all times: it was an LSM tree
above RocksDB, whose merges ran cursors on the shard's thread. In a profile of the registry workload it took 26 of 353 µs and 12.7 of 104 KB per operation. Switching it off took the
writes' p99 at 30% load from between 23 and 31 ms to 10 ms. A catch-up wrote 7 of its 13.5 rows per record for it. Almost no cursor is old enough to read any of that.

## Decision

Writes only append, and the rare old cursor pays for the sorting.

- **Log.** Each index of a partition has its own log of 4 KiB blocks (`IndexHistory`, `ChangeBlock`), which names a key once per change. The oldest of about eight segments is deleted whole.
  One log per index also ended the [eviction by another index's long values](bugs/overflow-values-evict-history.md).
- **Young cursors** scan up to 32 blocks on the heap, in place, and take no snapshot.
- **Old cursors** sort aligned ranges of 4, 16, 64 or 256 blocks on a reader thread. A `SortedRun` holds only hashes and addresses, about 10 bytes per change. All cursors share the runs through
  an LRU cache of a 64th of the heap, and nothing sorted is ever stored.
- **Catch-ups** append their tagged posting changes, as planned, to a segment of their own, which the publication gives one position. A block holds about one chunk of 64 rows. A later join or write
  appends corrections, and a reader folds a key's entries. Catch-ups have their own size bound, so one no longer displaces the changes before it.
- **Erasures** write a marker row. The purge, which rewrites the partition's files anyway, scans the log once for a batch of markers, and rewrites the blocks that name those keys. It skips a record whose erasure
  is not yet visible, so an erasure within a catch-up no longer expires cursors.
- **Upgrade.** The old rows are deleted when a partition is first opened, and their cursors expire.

| Option | Outcome |
| --- | --- |
| No sorting; each page scans the log | Not built. After ten minutes each page would read about 100 MB per shard, so a long iteration would take quadratic time. |
| Store the sorted runs on demand | Not built. It has no limit in the heap, but readers would write, and purges, snapshots and expiry would each have to cover a second copy of the terms. |
| Keep each cursor's placements | Not built. Cursors share nothing, and the next page may go to another replica. |
| A key filter per segment, so that an erasure deletes at once | Not built. Every write would pay for it, and each erasure would read megabytes on the shard's thread. |
| Sort the removals of young cursors too | Built first. A page of a query without conditions took 1.5 ms instead of 1.2 after 3,000 writes. They now stay in the order of the log, and each one beyond the page narrows the range. |

## Retention

A cursor should last ten minutes. The registry changes an indexed field in 30% of its writes, and a change takes about 55 or 85 bytes in its two indexes with `status`, more with conflicts. These are estimates:

| Load | Changes per partition in ten minutes | At 85 bytes | Retained |
| --- | --- | --- | --- |
| 150,000 writes/s, 1,024 partitions | 26,000 | 2 MiB | 16 MiB |
| The same, 160 partitions | 169,000 | 14 MiB | 64 MiB |
| 45,000 operations/s, 12 partitions | 135,000 | 11 MiB | 64 MiB |

The rest is for uneven partitions. A single key whose indexed value changes over 1,000 times a second, or 280 times with 1,024 partitions, still shortens the time.

## Measurements

`TermHistoryBenchmark` changes the status of 300,000 small records in 12 partitions on RocksDB, with skewed keys and two affected indexes. Its 1.62 million writes are ten minutes at 45,000 operations/s.
Times are the thread's CPU on a busy machine, from one run each.

| Per write | No history | Tree | Log |
| --- | --- | --- | --- |
| µs | 18.0 | 56.8 | 19.7 |
| Allocated KB | 12.3 | 37.7 | 13.1 |
| Store writes | 1.06 | 1.84 | 1.10 |

The next table has the median ms of an ordered page of 100 keys: for one postcode; for one disease; without conditions. Its first two rows are the medians of three alternating shorter runs.

| Writes since the baseline | Tree | Log | The log's first page of an index |
| --- | --- | --- | --- |
| 300 | 0.38; 0.24; 0.18 | 0.35; 0.20; 0.20 | |
| 3,000 | 1.23; 1.19; 1.24 | 0.52; 0.54; 1.15 | |
| 20,000 | 8.7; 9.0; 10.2 | 2.6; 3.8; 2.6 | Up to 72 |
| 200,000 | 32; 44; 55 | 9.6; 3.3; 3.0 | 320 |
| 1,620,000 | 125; 106; not measured | 49; 21; 17 | 1,540 |

## What went wrong

- The entries of `OverflowValues` took their value to end with the key. Decoded from a block, a key also has the record's suffix. `MovedKeyTest` and `QueryModelTest` caught that.
- `PlacementFilter` had relied on a key's changes being adjacent. In the order of the log, a later entry can cancel a catch-up's removal, or share its position with an earlier one. The filter now excludes
  nothing while it is within a catch-up, and remembers the position at which a key began to match.

## What remains

- The first page of an old cursor sorts everything since its baseline, and so does the first page after a catch-up. A purge invalidates the runs of its partition.
- The runs of one page must fit the cache. With 256 MiB of heap that is about 400,000 changes per shard, where the stored tree served 100,000 per partition. Storing the runs would lift the limit.
- A search undoes all changes of its key, so a hot key costs thousands of block reads. The key's first change after the baseline usually names its term, as the filter shows; a search could try that first.
- A page that passes hundreds of thousands of moved keys still reaches the [step limit](expiring-cursors.md), whatever its cursor's age.

## Tests

`TermHistoryTest` compares pages with each key's first matching version, across catch-ups, admissions, restarts and purges. `OldCursorTest`, `OverflowHistoryTest` and `MovedKeyTest` cover the limits.
