# A record is its encoded bytes

## Problem

Each write is applied on 15 replicas, and the budget is about 10 µs per replica for everything. The aim for `apply` on a
2 KB record was 1 to 2 µs. The same structure has to hold a set of 100,000 elements without an update's cost following
its size, and keep causal metadata under 32 bytes plus 12 per surviving dot.

## Options

**A tree of maps and objects** was set aside unmeasured: each cache miss would parse it and each checkpoint serialize it.

**Sorted entries in one array, decoded and re-encoded by each operation** (commit 47c4443). Stamps were stored inline at
first use, with variable width. I guessed 1.5 µs per apply, and was wrong by a factor of three. The profile was flat, with
no method above 10%: about 35 entries each passed through five cheap steps (decode, filter, merge, summarize, encode).

**Splicing** (commit 6a34bcf, chosen). One pass over the entry headers fills an `int[]`. Only the entries that the delta
names become objects, and they go through the same merge code as before. The others are copied in runs. That needed a
format change: stamps moved to a fixed-width table after the entries, and a stamp index became one byte that can be
patched in place. The flags (present, conflicts, orphan floors) are recomputed only if the keys changed or some field
has several values. The commit also gave `ByteReader` and `ByteWriter` fast paths, which were not timed separately.

Decode and apply, over 1,024 records with 0 to 19 earlier edits; three alternating runs, each the best of 40 rounds, on
a machine with a load average above its core count:

| | Run 1 | Run 2 | Run 3 | Allocated |
| --- | --- | --- | --- | --- |
| Decode and re-encode | 4.39 µs | 4.76 µs | 3.86 µs | 8.0 KB |
| Splice | 2.19 µs | 2.17 µs | 2.38 µs | 7.9 KB |
| Copying the array (lower bound) | 0.09 µs | 0.10 µs | 0.10 µs | |

Evaluating an edit and extracting terms also got cheaper, since they create only the entries that they look at (2.3 to
1.5 µs and 2.1 to 0.9 µs; medians of separate runs). Rendering and contexts did not. Fixed-width timestamps cost 30 bytes
on a record with 30 edits (2,453 to 2,483).

Apply still misses its aim. What is left: the result is written to an oversized buffer and copied once more, the stamp
table is rebuilt with a linear search, and a write that adds a key scans all entries for the flags. A read parses the
record twice, for the body and for the context.

## Large records

Beyond 64 entries or 8 KiB a record is an array of segments, and an update rewrites only those that it touches. The
conflict flag, data size and id digest would each need a full scan, so they are sums over entries and adjacent pairs,
updated from the rewritten range and its two neighbors. An add costs 8.2, 10.3 and 13.0 µs at 1,000, 10,000 and 100,000
elements. The array of segment references is still copied; at 4 MiB it has a few thousand slots, so a B-tree was not
worth its code. These remain linear: a site's first write to the record, a join, pruning a floor, and any write to a
record that has both a huge map and a field with several values.

## Metadata

An entry repeats nothing if it has its predecessor's dot and the next ordinal. A new record has 27 bytes of causal
metadata, and one with 30 edits from five sites 171. The bound holds in the test with 10,000 edits. It cannot hold when
all five sites have edited a record and one write then replaces everything: the frontier alone takes 8 bytes per site.
The frontier stays because a context must name removals, which leave no dot, for `site_behind` to be exact.

## Deltas and diffs

A delta could carry the writer's whole context, at 8 bytes per site. Deltas are applied once and in causal order, so
anything that the origin had observed but no longer held is already gone at the receiver. The delta therefore carries
only the highest dots that it really removed, usually one, and an edit of one small field is under 64 bytes.

A diff that listed the path and dot of each old entry would rival the changed data in size. An entry's id is instead
its dot and its ordinal in the delta, and the diff has a bitmap per dot. A changed field of 300 bytes gives a diff of 347
bytes (1.16x) for a new record, and 421 (1.40x) after 30 edits, before compression; the aim was 1.3x. Omitting the
bitmaps when nothing old was removed needs a record of removals, which is the tombstone that the design avoids.

## Plain entries

In a five-site profile, `apply` was 16% of the shard thread, and almost half of that listed conflicts to compute one flag:
hot records nearly always have concurrent values. Reads created an object for each entry, twice.

Most entries are the only register of a top-level field, and no merge rule concerns them. Parsing now marks these in a bit
set. Flags, contexts and conflict lists decode only the others, and rendering copies the marked ones in place. The summary
counts adjacent registers that differ, which proves a conflict without listing any. A record keeps its parsed form, so a
write parses it once instead of once per index and step.

`RecordBenchmark`, best of 41 rounds in each of two runs, old and new side by side on an overloaded machine, in µs:

| Record | Apply, before | After | Render and sign, before | After |
| --- | --- | --- | --- | --- |
| New | 1.8, 1.5 | 1.8, 2.1 | 4.1, 4.0 | 2.9, 2.2 |
| After 30 edits | 3.4, 2.5 | 3.6, 2.7 | 5.5, 5.4 | 5.8, 2.7 |
| After 30 edits and 5 concurrent pairs | 7.8, 8.0 | 4.4, 3.6 | 12.9, 12.1 | 7.4, 7.5 |

I expected every apply to gain, and one without conflicts did not: marking costs about 0.3 µs per parse, which also shows
in evaluating an edit (1.0 to 1.3 µs). A later commit trimmed the parse and the copying of stamps.

The digest, which a multi-get computes twice per key, fed each entry to a streaming hasher and was 11% of the shard thread
in a mix with one third multi-gets. Hashing each entry in one call took it from 2.6 to 5.2 µs down to 1.1 to 2.4.

## Hot records are segmented

A replay of five sites' concurrent writes ([method](delta-chains.md#method)) showed what the microbenchmarks had missed. The hottest records
have several values in most fields, so they exceed one segment. Each cache hit then decoded all their entries to rebuild the summary, and each
update decoded and encoded whole segments.

Commit 7978e4e stores the summary, keeps an edited segmented record cached as an object with its parsed segments, and uses one splice
for both forms. The summary is updated from the touched entries and their neighbors alone. A splice first sizes its result, and so copies the
bytes once. Together these took the shard thread from 20.6 to 16.5 µs per write, in one pair of runs.

Evaluating and applying one add or remove, under ZGC; best of five rounds, side by side, in µs:

| Elements | Before | With that commit | With segments in shared pages (6685cac) |
| --- | --- | --- | --- |
| 10 | 1.1 | 1.6 | 1.8 |
| 1,000 | 6.9 | 3.9 | 3.3 |
| 100,000 | 15.1 | 5.7 | 3.8 |

So the guess above, that the array of segments was not worth a tree, was wrong once the rest was cheap. And a very small record got slower,
probably because the sizing pass has a fixed cost. For an ordinary case record, `RecordBenchmark` shows no difference beyond its noise.

Smaller changes of that time were not timed separately: sequence logs and index leaves in bare arrays, abbreviated keys in the write buffer's
order, and one copy per value during evaluation.

A point read copies plain entries straight from the stored bytes, now also in segmented records. In a profile of one node, rendering and
signing took about 4 µs per read.

## Costs

For a case record of 24 fields that five sites edit, on one core of a shared AMD EPYC machine, best of 41 rounds
(medians were up to 2.1 times as high):

| | New record | After 30 edits |
| --- | --- | --- |
| Stored size | 2,137 B | 2,483 B |
| Causal metadata in it, without timestamps | 27 B | 171 B |
| Delta of an edit of 1 to 3 fields | 95 B | 100 B |
| Diff after a 300-byte field changed, uncompressed | 347 B | 421 B |
| Evaluate an edit | 0.8 µs | 1.1 µs |
| Decode and apply a delta | 1.5 µs | 2.2 µs |
| Render and sign a context | 3.1 µs | 4.6 µs |
| Extract one index's terms | 0.6 µs | 1.0 µs |

Evaluating and applying an `add` takes 3.7 µs on a set of 1,000 elements and 5.5 µs on one of 100,000.

```sh
mvn -q -pl curie-crdt -am test-compile
java -Xms512m -Xmx512m -XX:+AlwaysPreTouch \
  -cp "curie-crdt/target/classes:curie-crdt/target/test-classes:curie-protocol/target/classes:$(ls ~/.m2/repository/com/google/guava/guava/33.8.0-jre/*.jar)" \
  io.curie.crdt.RecordBenchmark
```
