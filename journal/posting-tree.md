# Postings: blocks behind a change buffer

## Problem

With [one row per posting and a counter row per prefix](posting-layout.md), a status change in the registry made eight
store writes and six cached reads, on each of 15 replicas. Index maintenance was about 40% of the shard thread during
writes, and each row cost several more microseconds in flushes and compaction. A page of 100 keys crossed JNI 300 times.

## Options

Only the first and the last were built. The other figures are estimates from measured unit costs.

| Option | Assessment |
| --- | --- |
| Rows and counters (up to commit 74f3d74) | See the table below. |
| The same, with counters written once per checkpoint | Removes about half of the store writes. A checkpoint covers only some 20,000 records, so nearly every changed posting remains one RocksDB row. |
| All postings in memory, ordered | No store work, but 90 million postings for 30 million records need about 1 GB even when prefix-compressed, and a restart must load or rebuild them. |
| Roaring bitmaps | They need dense integer ids. The map from id to key is as large as the postings, and a page must look up 100 keys in it. A term with one to three postings gains nothing. |
| Blocks, rewritten on each change | Measured earlier: 21 µs per change. |
| Blocks, with changes buffered in memory and logged (commit cd4695b, chosen) | One rewrite serves up to a few hundred changes, and a change that is undone in time costs no rewrite. Memory is bounded by the log; a larger index only gets fewer changes per rewrite. |

The log is what separates rewrites from checkpoints. Each block's header has the log position that it includes, so
replay needs no other bookkeeping, and the oldest changed leaf determines what can be truncated.

## No counters

Counter rows would have brought back one row per patient. Each leaf has counts per partition instead, and a count sums
the leaves that lie inside a group. Its cost is thus linear in the matches, at 64 µs for 3 million. That is the price of
this design; it was accepted because a count runs on one replica and a write on 15.

A record's terms are the product of its fields' values. Two bits per field, "the record has a lower value here" and "a
higher one", therefore tell whether a posting is the record's first match. Only a range on that very field needs the
record. The counter rows had to read every multi-valued record in more cases.

## Results

`StorageBenchmark`, CPU µs per operation. Both versions ran at the same time on a machine with a load average of twice its
core count; one run per size, and a range spans two phases of it. Identical builds differed by up to 50% in the read
figures there. Writes include evaluating the update and all of the record's own storage, which did not change.

| | Rows, 0.5 M records | Blocks | Rows, 2 M records | Blocks |
| --- | --- | --- | --- | --- |
| Create, shard thread + background | 30 + 36 | 20 + 27 | 35 + 48 | 24 + 27 |
| Write mix, shard thread | 22 to 26 | 18 to 20 | 23 to 28 | 18 to 22 |
| Write mix, background | 18 to 19 | 14 | 40 | 18 to 25 |
| Page of 100 | 32 to 36 | 13 to 17 | 27 to 32 | 11 to 13 |
| Patient lookup | 3.5 to 4.1 | 4.8 to 5.4 | 4.5 to 4.8 | 7.6 to 7.9 |
| Postcode count | 11 to 14 | 17 | 10 to 12 | 15 to 20 |
| Disease count | 8 | 27 to 30 | 7 to 11 | 40 to 55 |

Under one term with 3 million keys, a first page went from 52 to 12 µs, an ordered one from 444 to 182, and a count from
1 to 64. After 99% were removed, 20 MB stayed on disk instead of 4: the log had not been flushed yet.

For one index on three fields over 2 million small records, in one run, the shard thread's CPU per record went from 6.1 to
3.4 µs for a build, and from 17.5 to 1.3 µs for a check. Opening the index with a full log of 64 MiB takes 1.0 s, where
rows took none.

## Wrong guesses

- **That a change would cost 0.5 µs.** In the first cluster profile, the binary search for its leaf alone took about
  2 µs, because each comparison missed the cache twice: on the leaf and on its bound. With the bounds packed into one
  array, the search fell from 57% to 22% of the time of a change. The profiles were of different runs.
- **That the cluster would show the gain at once.** Two sites with 200,000 records at 12,000 operations/s used 236 µs
  per operation with rows and 247 with blocks, in one run of 25 s. The JIT compiler took 15% and 23% of that, and few rows
  had reached compaction. On the profiled node, index maintenance fell from 645 to 466 samples and queries from 723 to 618.
  The packed bounds, the block cache and counting without a merge came after this run, in one commit, and were not timed
  separately.
- **That decoding entries faster would matter.** A reader that parsed one-byte headers inline and remembered which byte
  decided its last comparison gave, as the best of 1,000 rounds in three runs, 7.5 to 7.6 µs per page instead of 7.9 to
  8.6, and 16.6 to 18.5 per count instead of 15.1 to 27.1. That did not pay for its code, and was dropped.

## Operations

- **A change** reads nothing. It is appended to its leaf, and to a log that checkpoints persist and a
  restart replays. A block is rewritten when its changes reach half its size, when the log is full,
  and otherwise by a background pass, five minutes after the last, at 80 blocks a second. Until then the store still has the terms that were removed;
  see [erasure.md](../docs/erasure.md).
- **A page** reads one block per few hundred postings. An ordered page seeks once per partition of a
  term.
- **A count** decodes the leaves at the ends of each group, and sums the summaries of those between.
  It reads a record only for a range or an `in` on a field in which that record has several values.
  More than 100,000 groups fail with `too_large`.
- **A long page or count** continues on a snapshot, in steps of about a millisecond.
- **A build** walks the records in steps of at most 128. Writes behind its position are indexed at
  once. The position is checkpointed, so a build resumes after a crash. A drop is two range deletions.
- **A check** compares checksums of the index and of a full scan, on a snapshot. If they differ, it
  names the keys with missing or stale postings.

## Cost of queries

One shard with 24 partitions, 256 MiB of RocksDB memory, a 256 MiB heap cache and checkpoints at
32 MiB. One run on a 32-core AMD EPYC virtual machine that was fully loaded; the data fit
the page cache. Times are microseconds of CPU on the shard thread.

```sh
mvn -q -pl curie-records -am test-compile
java --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -XX:ParallelGCThreads=2 -Xms3g -Xmx3g \
  -cp "$(printf '%s:' curie-{protocol,testing,crdt,storage,records}/target/classes curie-records/target/test-classes \
        ~/.m2/repository/{org/rocksdb/rocksdbjni/11.14.0,com/google/guava/guava/33.8.0-jre}/*.jar)" \
  io.curie.records.StorageBenchmark registry /tmp/curie-storage 2000000
```

| Workload | Operation | Mean | p99 |
| --- | --- | --- | --- |
| `registry`: 2 million records of 1.9 KB, 3 indexes | First 100 open cases of a postcode | 11 to 13 | 47 |
| | Patient lookup | 6 to 8 | 33 |
| | Count of a postcode by status | 15 to 20 | 57 |
| | Count of a disease by status | 40 to 55 | 132 |
| `hot-term`: 3 million keys under one term | First page of 100 | 12 | 52 |
| | First ordered page of 100 | 182 | 2,708 |
| | Count | 64 | 254 |
| | First page just after 99% were removed | 13 | 45 |

Removing 99% of the `hot-term` records shrank the files from 76 MB to 20 MB without a manual
compaction.
