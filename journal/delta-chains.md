# Deltas behind the record, and what else was tried against compaction

## Problem

A write is applied on 15 replicas. With more records than the cache holds, a replica spent about 46 µs on its storage, almost half of it on
background threads, and compaction alone was 39% of a profile. About 40% of the writes are the first to their record since the last
checkpoint. Each of those sent the whole 2 KB through a flush and three levels, usually for a change of 100 bytes.

## Method

`DeltaTrace` writes what one replica sees of the registry workload: deltas from five sites that are concurrent for 3,000 writes, and a
fifteenth of the reads. `ReplicaBenchmark` loads the records, replays the trace in three phases, and prints the CPU per write of the
shard's thread and of all others. It also prints a digest of everything read, which was equal in all variants below.

All runs have a quarter of the target's size: 500,000 records, 3.6 million writes and 768 MiB of heap, with G1 and huge pages. RocksDB's
level and file sizes were divided by 4 to match, and are given here at full size. Three or four variants ran side by side on five cores of
a busy machine, once each. Cells are the means of phases 2 and 3, since phase 1 includes compilation. Repeated runs differed by 10% to
15%, so compare only within a table.

## Options

With a base level of 1 GiB:

| Variant | Shard, µs | Others, µs | Sum | Commit |
| --- | --- | --- | --- | --- |
| Whole records | 16.4 | 12.5 | 28.9 | |
| Chains of a random length, 4 on average | 18.3 | 8.1 | 26.5 | ee73c54 |
| The same, and no read for an uncached record if no indexed field changes | 16.7 | 7.1 | 23.8 | dfa3bf3 |
| Values of 512 bytes or more in rows of their own | 19.0 | 9.0 | 28.0 | c9b29c9 |

**Appending without reading** is the fastest, by 2.6 µs, and was rejected. Its figure is an upper bound, because it does not maintain the
lists of conflicts and of orphan floors. Whether a delta makes a conflict depends on the receiver's record, so the origin cannot say. The
gain is small since most writes find their record cached, and creates, deletes and indexed edits must read anyway.

**Separate large values** save less than chains, since an edit still rewrites the other 850 bytes. Every cache miss and every scanned record
needs a second lookup. A variant that keeps only references in the cached record was not built; indexes, digests and conflicts all need the
value.

**Chains** were kept, with a bound that the writer knows from its cache instead of a random one. A row may outweigh its record by a third,
but at most by 6 KiB. Their gain depends on the cost of compaction:

| Base level | Whole records: shard + others | Chains |
| --- | --- | --- |
| 256 MiB, three levels | 18.0 + 20.7 = 38.8 | 21.4 + 13.1 = 34.5, while profiled |
| 2 GiB, two levels | 16.8 + 9.7 = 26.5 | 19.6 + 5.1 = 24.7 |

A chain moves work to the shard's thread: a cache miss reads a block from each file that has a delta, and applies them. So at this size
the gain is small once the levels are right. It should grow with the number of levels and with the record: by the bound, a 64 KB record is
written once per 30 to 45 edits. Neither was timed.

RocksDB appends with its string merge operator. A merge is not idempotent, and a reader sees a frozen buffer and RocksDB's copy of it at
once, so decoding skips repeated dots. In 40 simulator seeds it applied 17,948 deltas and skipped 31.

## RocksDB's settings

Whole records, with a trace of 1.5 million writes. That is too short to pay all compaction debt, which flatters the last four rows.

| Setting | Other threads, µs | Disk, MB | Verdict |
| --- | --- | --- | --- |
| Leveled, 256 MiB base level | 17.5 | 1,069 | |
| Only the last level compressed | 17.2 | 1,114 | No gain |
| The same, 4 GiB base level | 13.1 | 1,664 | The larger base level was kept, at 1 GiB |
| No compression, 4 GiB base level | 6.7 | 1,497 | 34% more disk and page cache, and more for ordinary text |
| Blob files, uncompressed; with LZ4 | 8.2; 9.5 | Not measured | A scan would read each record from another position, and a purge would rewrite all files |
| Universal compaction, uncompressed level 0 | 5.8 | 1,289 | Up to three times the data on disk, and a purge would rewrite all files |

With the long trace:

- Without a block cache for records, the sum with chains was 24.7 against 24.6. It would also leave file indexes outside any budget.
- With LZ4 at acceleration 4, and no block cache, other threads took 15.0 against 17.9 µs, for 7% more disk. Not kept.
- Compacting level 0 at 8 files instead of 16 gave 23.8 against 23.7, with 12% less disk. Kept.
- Ingesting files would save the batch and the memtable, 1.5% to 1.7% of the profile. It is not atomic across tables, and was not built.

## Wrong guesses

- That a third level was harmless. At 3 GB, a base level of 256 MiB adds one, and removing it gained more than chains do.
- That shorter chains would be better. A cost model suggested a fifth instead of a third; other threads then took 11.8 µs instead of 8.9, and
  the shard gained nothing.
- That not reading would be the large gain. Reads of RocksDB were 6% of the profile before chains.

## In the cluster

5 x 3 nodes on 15 cores of a quiet machine, closed loops of 8 to 10 s after 40 to 50 s of warm-up, one run each. "After" also has the other
changes of that time, among them ZGC and cheaper idempotency keys. Cells are server CPU per write in µs.

| Workload | e982910 | 06a0d5e |
| --- | --- | --- |
| The registry's writes, 100,000 records | 606 | 513 |
| Edits with the usual skew, 20,000 records | 514 | 343 |
| Half of them on one record | 564 | 284 |
| A set of 10 elements; of 100,000 | 234; 549 | 112; 205 |

The first row gained far less than the replica benchmark's 46 to 26 µs. Its records all fit the cache and hardly reach a compaction, and in similar
runs the compiler still took 8% to 16% of each core. 2 million records were not measured.

## Cost of the write mix

One replica's storage under the registry workload, at a quarter of the target's size: 500,000 records
of 2 KB, three indexes, 3.6 million writes from five sites, and 768 MiB of heap. RocksDB's level and
file sizes were divided by 4 to match, which the commands below do not do. One run on a busy AMD EPYC
virtual machine; the data fit the page cache.

```sh
bin/curie --version && mvn -q -pl curie-bench -am test-compile
classes='curie-bench/target/test-classes:target/builds/current/lib/*'
java -Xmx4g -cp "$classes" io.curie.bench.workload.DeltaTrace /tmp/trace 500000 3600000 skewed
java --enable-native-access=ALL-UNNAMED -Xms768m -Xmx768m -XX:+UseTransparentHugePages -cp "$classes" \
  io.curie.bench.workload.ReplicaBenchmark /tmp/trace 500000 /tmp/curie-replica 768
```

| Write | Shard thread, µs | Other threads, µs |
| --- | --- | --- |
| The mix, in its second and last third | 17.1, 18.0 | 9.9, 7.9 |
| Create, during the load | 26 | 40, including compilation |
