# Applying deltas through slot tables

## Problem

Applying made 64% of the 104 KB that a client operation allocated. `ReplicaBenchmark` took 19 µs and 16.6 KB per write, while a prototype
that edits off-heap records in place took 2.8 µs on the same trace and host. That prototype has no durability, eviction, conflict flags or
conflict postings. Each delta copied its record out of the cache, decoded the entries that it touched, encoded a new record, parsed that
again for its flags, and encoded the delta a second time for the row. Each index then listed all its fields of both versions.

## Method

`ReplicaBenchmark` as in [delta chains](delta-chains.md#cost-of-the-write-mix), with 100,000 cached records, 1.5 million skewed writes,
2 GiB of heap and the server's JVM options. Its figures include the trace's reads and their digests, about 1.2 µs and 1.5 KB per write. The
host was overloaded, so the times are thread CPU, in phases 2 and 3 of one run under a profiler. The digests of all reads were equal throughout.

## Design

- A `SlotTable` lists a segment's entries as indexes into its bytes or into a delta's. Deltas remove and insert slots. All deltas of a key
  in one admission share the table, so the record is parsed and encoded once. A segmented record gets one table per touched segment.
- `SegmentWriter` copies runs of unchanged entries and of stamps whole. Stamps keep their order, so most ids need no change.
- The table knows whether a change can alter the record's flags. Most cannot: the entry is alone in its field, or one of a set's elements.
- A remote merge copies the cached bytes into one `RecordBuffer` and encodes into another. Both are reused, and the records that borrow
  them are ordinary `CrdtRecord`s to the indexes. A decoded delta keeps its bytes, which are appended to the row as they are.
- An index first compares the fields that the deltas name, and reads its other fields once for both versions.
- Erasures, resolutions, and a segmented record's first delta from an actor still decode all entries, in `CrdtRecord.rewrite`. That is also
  the oracle of `SlotTableTest`, which compares entries, frontiers, flags, summaries and terms after random batches.

The stored format is unchanged, but replicas that group deltas differently may now order stamps and split segments differently. One
decision depended on the encoded size: the bound on an update's expansion. Under the rules of format version 4 it uses the entries alone.

## Steps

| Step, each on top of the last | Shard, µs per write | Bytes per write |
| --- | --- | --- |
| Before, two runs | 18.9, 19.3; 19.9, 18.8 | 16,600 |
| Slot table, reused buffers, appending the log's bytes; a pass over all entries each for flags, stamps and ids | 18.3, 18.7 | 10,600 |
| No such passes; changed fields first, and terms without entries | 17.0, 17.3 | 8,800 |
| One table per segment for all deltas of a hot record | 14.8, 15.8 | 7,800 |

## Wrong guesses

- That allocation was the cost. The first step removed 6 KB and gained 3%. On this host any pass over a record's 30 entries takes 0.4 to
  1 µs, and even the prototype needs 1.3 µs to copy their names and values. The time follows the number of instructions.
- That the server's low inlining limits were to blame. With the JVM's defaults the second step took 16.6 and 16.9 µs.
- That prefetching a batch would gain a quarter, as it did for the prototype with a million records. With these 100,000 it gave
  2.8 against 3.0 µs.
