# Large records in value files

## Problem

With 25 million records on a node, a load wrote 11 KB per record of 1.7 KB, and its CPU per record had grown 1.7 times without leveling off. Leveled compaction
rewrote each record at every level. [delta-chains.md](delta-chains.md) had compared layouts at 500,000 records, where a shard has hardly any levels.

## Method

`ValueLayoutBenchmark LAYOUT DIRECTORY 3750000 3000000` drives RocksDB directly, with one of the 8 shards of a node of 30 million records. It loads real encoded records in checkpoints of 64 MiB, and then
runs three phases of 3 million writes with uniform keys: 10% creates, 5% deletes, and edits that read the row and append 120 bytes, of which each fifth rewrites the row.
So each write stands for one that is the first to its record since a checkpoint, and misses the cache. Compactions finish after each checkpoint.
Two variants ran at a time on four shared cores, once each. CPU is that of the whole process.

| Layout | Load: µs, KB written | Mix: µs by phase | Last phase: µs per get, KB written | Final GiB | Scan, µs per record: cached; evicted |
| --- | --- | --- | --- | --- | --- |
| Inline, leveled (before) | 47, 8.3 | 48, 49, 56 | 29, 4.2 | 8.1 | 5.2; 7.2 |
| Inline, universal | 35, 6.6 | 57, 43, 61 | 32, 3.9 | 7.5 | 4.3; 6.4 |
| The same, blocks of 16 KiB | 28, 6.1 | 55, 50, 66 | 42, 3.6 | 6.9 | 4.1; 9.9 |
| Blob files, age cutoff 0.1 | 25, 3.1 | 42, 40, 40 | 17, 2.4 | 13.6, and growing | 5.7; **95** |
| **Append-only files, collected at 25% garbage** | 16, 1.9 | 27, 31, 38 | 18, 2.4 | 10.1 | 4.6; 5.5 |

Only the last phase of the append-only files collects garbage throughout, so 38 µs is their cost, and it may still have been rising. They take a quarter more disk than the old layout.

Blob files collect by age, not by garbage, so the same writes left 35% more on disk. Their evicted scan reads one record per request, which would make every backup, refill and index build 13 times slower.
The wrong guess was that own files would need a read-ahead buffer for that reason. Each file is sorted, so a scan reads each one almost sequentially, and the kernel's read-ahead notices.
It read 5.6 KB per record for one partition, probably because it runs on into the next.

## Design

- **One file per checkpoint**, not per partition. Files per partition would make a purge cheaper, but a small site has hundreds of partitions per shard.
- **Garbage is sampled**, with 128 lookups per file. Counting it exactly would need a read of the old pointer for every write.
- **The collector redirects rows under a lock** that a checkpoint's batch also takes, 256 rows at a time, and keeps their deltas. No value changes, so any flush is still a checkpoint's state.
- **The list of files is in RocksDB**, in the same batch as the pointers. So a missing file is corruption at the start, and an unlisted one is a crash's leftover.
- **Old stores need no migration.** A pointer starts with the bytes `00 01`, which no earlier row does. The first marker was a zero byte alone, and [broke upgrades](bugs/old-row-read-as-escape.md).
- **A purge** finds erased records as the rows without a pointer, and searches each file's key index for them. Rewriting every file with any garbage would rewrite the whole shard, since ordinary deletes leave some in all.
  Overwriting the dead bytes in place was rejected: files would no longer be immutable.
- **Compression** was first LZ4 in pure Java, to avoid another native library. It took 12% of a node's CPU in a load, three quarters of that in a byte-wise copy. It is now zstd, at level -1 in the benchmark and [-3 in the server](full-size-node.md#bulk-load).

## What remains

A cold file can stay just below 40% garbage, so the worst case is 1.67 times the live bytes. Values are not in RocksDB's block cache, only in the page cache.
The simulator's store is in memory, so only `ValueFilesTest`, `StoreModelTest` and the tests with real nodes run this code. No metric shows the garbage or the collector's writes.
