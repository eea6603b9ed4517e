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
- A merge, and the evaluation of a local write, copies the cached bytes into one `RecordBuffer` and encodes into another. Both are reused, and the records that borrow
  them are ordinary `CrdtRecord`s to the indexes. A decoded delta keeps its bytes, which are appended to the row as they are.
- An index first compares the fields that the deltas name, and reads its other fields once for both versions.
- Erasures, resolutions, and a segmented record's first delta from an actor still decode all entries, in `CrdtRecord.rewrite`. That is also
  the oracle of `SlotTableTest`, which compares entries, frontiers, flags, summaries and terms after random batches.

The stored format is unchanged, but replicas that group deltas differently may now order stamps and split segments differently. Two
decisions depended on the encoded size. The bound on an update's expansion uses the entries alone under the rules of format version 4.
So does the end of a [scrub](scrub.md) step, which was missed at first: equal replicas hashed different key ranges, which the scrub
takes for a wrong replica. `RangeDigestTest` shows it with one record's deltas, applied singly and in one batch.

## Steps

| Step, each on top of the last | Shard, µs per write | Bytes per write |
| --- | --- | --- |
| Before, two runs | 18.9, 19.3; 19.9, 18.8 | 16,600 |
| Slot table, reused buffers, appending the log's bytes; a pass over all entries each for flags, stamps and ids | 18.3, 18.7 | 10,600 |
| No such passes; changed fields first, and terms without entries | 17.0, 17.3 | 8,800 |
| One table per segment for all deltas of a hot record | 14.8, 15.8 | 7,800 |
| A create fills the table without searching, and a run is measured once | 15.8, 15.3 | 7,700 |

The last step ran without a profiler, at the same time as its predecessor (16.7, 16.0) and the first row (20.6, 18.8). **The goal of 6 µs was
missed.** With the [key filter](key-filter.md), a later pair on a busier host gave 16.5 and 16.6 µs against the first row's 22.6 and 21.9.
A third variant in that run read each record into a new array instead of a `RecordBuffer`. It took the same time, and allocated 1,700 bytes more.

Three further changes are outside this benchmark, and their gains were not measured. A cache miss applies a row's deltas together. An admission
no longer copies each key's deltas or decodes its key twice. The keys with floors to prune are kept in memory, up to 1 MiB per shard, so a leader's
poll opens no cursor; `RecordStoreTest` counts its reads.

## Wrong guesses

- That allocation was the cost. The first step removed 6 KB and gained 3%. On this host any pass over a record's 30 entries takes 0.4 to
  1 µs, and even the prototype needs 1.3 µs to copy their names and values. The time follows the number of instructions.
- That the server's low inlining limits were to blame. With the JVM's defaults the second step took 16.6 and 16.9 µs.
- That prefetching a batch would gain a quarter, as it did for the prototype with a million records. With these 100,000 it gave
  2.8 against 3.0 µs.

## What remains

A profile of 2 x 3 nodes with 70% writes, before the key filter, gave these shares of the Java threads' CPU. Half of its writes are local,
against a fifth with five sites.

| Part | Percent | Next step |
| --- | --- | --- |
| Merge | 8 | The cells below |
| Decoding and evaluating local writes | 7 | The leader evaluates, and logs the delta |
| Postings | 6 | Sort a leaf's changes as offsets into their bytes, not as `Posting` objects |
| Terms | 5 | Half is the search for fields and parsing the new version, which cells remove |
| Write buffer and cache update | 5 | The cells below |

The prototype's design, one off-heap store of cells as cache and write buffer, **is not built**; a [later profile](cold-apply-path.md#why-no-cells) says why. It would be:

- A cell has the key, the flags, the frontier, sorted 16-bit field ids, a 16-byte slot per entry, and a heap of values. Cells come from size classes
  with a clock for eviction. The dictionary of field names is local to a shard and bounded; a record with a name beyond it stays encoded.
- A cell is a third `EntryEditor`, behind `RecordStore.borrowForUpdate` and `merge`, so no caller changes. Rare deltas convert it to a `CrdtRecord`.
- A dirty cell keeps its deltas since the last checkpoint, because rows must stay [chains](delta-chains.md). A checkpoint or snapshot freezes the list
  of dirty cells by raising a generation number; the first edit of a frozen cell copies it. The checkpoint thread sorts and encodes them.

Cells must come together with a `Renderer`, a context and an evaluation that read them. Otherwise each read, local write, cache miss and rewritten row
converts between the two layouts, which is one pass of an estimated 2.5 µs. That is about 5 µs per client operation, against an estimated 3 to 5 µs
saved on each of its three applies. So first put those readers behind an interface of `EntryReader` that does not expose a segment's bytes.
