# Scans, ordered pages, counts and loads

## Problem

These paths had never been timed. `curie bench --workload patterns` with 1 million records on three machines of 8 cores
([set-up](figures-0.1.0.md#other-access-patterns)) showed the worst gap: a scan returned 12,155 records/s from an almost idle site, so an export took
83 s and the final comparison 172 s. Figures are from one run unless several are given.

## Scans

| Change | Scan, records/s | Export, s | `curie verify`, s | Listing all keys, s |
| --- | --- | --- | --- | --- |
| Before | 12,155 | 83 | 172 | 14.7 |
| One barrier per page instead of per 256 records; one partition at a time; the command fetches the next page early, and lists 10,000 keys a page | 13,001 | 79 | 136 | 5.3 |
| **Segments**: 8 concurrent scans of disjoint partitions, 4 in `verify`, which also checks the indexes concurrently | 66,819 | 23 | 75 | 5.6 |

The first guess was wrong. The round trips within a page were not the limit: a page of 2.3 MB took 33 ms to assemble and 32 ms to cross one
connection, and nothing overlapped. Over loopback the second row already reached 49,186 records/s. Only concurrent cursors could help, and a
segment needs no more than a subset of partitions in the first cursor.

An import parsed its rows on the thread that read them. Four parsing threads took it from 41 to 35 s, near the site's rate for bulks.

## Ordered pages

Each shard returned a whole page, of which the merge kept a sixth. Keys are hashed, so a shard's share is binomial; it is now asked for the mean plus three
standard deviations, and another round covers the rest. Alternating the builds gave about 25,600, 26,400 and 20,500 pages/s before, and 31,600, 31,600
and 28,000 after. With 100,000 records on three shared cores no gain showed (699, 343 and 351 µs before; 386 and 455 after, disturbed by other
work), and none with only 64 requests in flight, where wake-ups dominate.

## Counts

A count of all records cost 1.9 ms at 1 million and 5.7 ms at 10 million, because it summed each leaf's counts by partition: two dependent cache misses
per leaf. A count that selects all of a shard's partitions now reads one total. For one shard with 1.7 million postings in 40 groups, in one process:
359, 571 and 413 µs before; 220, 151 and 227 µs after. In a large site a count selects only some of a shard's partitions, and gains nothing.

## Bulk load

The target of 50,000 records/s is missed. A replica's profile is flat: applying 38% of the CPU, of which indexes 10, two RocksDB lookups of absent keys 7,
decoding 6 and evaluating 5; the collector 18%; flushes and compactions 11%.

| Change | Result |
| --- | --- |
| 48 bulks in flight instead of 8 | From 11,900 to 16,600 records/s in the first minute, on 4-core machines |
| 192 in flight | Up to 49,000/s between compactions, but the same average as 48 (32,743 and 33,219/s), three times the latency, and once a stall of 10 s. Not the default. |
| Recycling all log segments of a checkpoint interval | Only 64 MiB were kept, so over half of the log was first written as zeros, and the nodes wrote 240 MB/s to disks that take 260. No gain in the average could be shown. Kept, for the disk's bandwidth. |
| A branch-free ASCII check (`4cbf7c3`) | The compiler did not vectorize it: 3.1% of the CPU against 3.2%. Reverted. |

Several loads ran at 10,000/s for tens of seconds while the load generator's heap grew, probably because these machines are slow to touch a page for the first time.
Use `-Xms` and `-XX:+AlwaysPreTouch` for the generator.

The Java client now splits a bulk by the node that leads each key, unless the parts would average under four operations. Splitting by shard too was not built: in a site of 320 shards most parts would have one operation.
The split's gain was not measured; it needs separate machines. A bulk's operations are also measured once instead of twice, which was 4.8% of a node's CPU, and [value files](value-layout.md) removed most of the compaction.

Not built: passing the decoded command from the gateway to the apply. That second decoding is 4.9% of a lone node's CPU, and two of three replicas must decode anyway, so a real site would gain under 2%.
