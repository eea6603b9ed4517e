# A local term filter instead of the directory

## Problem

The [term directory](term-routing.md) routed a lookup to the partitions of its term. It cost a call before the read, polls of a third of the site from every shard, and up to 0.9 s of staleness.
Its build scanned each index once per subscriber, and until that ended every lookup scattered, so a cold site under its full load could collapse.

Once lookups travel in [bundles](query-bundles.md), asking the whole cover costs no message. What remains is the work of each shard that has no match, which is nearly every shard.

## Measurements before the design

These are from real posting trees of one shard of a site with 400 million records, on `ebdf0299`: 14.8 million postings per index, cached, in one run on a busy machine.

| Work on one shard | CPU, µs |
| --- | --- |
| A patient lookup without a hit | 5.5, and a block from the disk if it is not cached |
| The same behind a Bloom filter | 0.5 |
| Its part of a page with 22 keys | 10.7 |
| Adding a posting | 2 to 2.8 |

At 15,000 lookups a second and 27 shards each, that is 2.2 cores and up to 400,000 block reads a second without a filter.

## Options

| Option | Verdict |
| --- | --- |
| **One Bloom filter per shard and used prefix, in memory** | Chosen. The gateway sends the hash, so a shard without the term does not even decode the query. |
| A filter for every index, built at the start | Not built. Small sites, and indexes that nobody looks up, would pay its memory and a cache miss per added posting for nothing. |
| A filter per leaf, built when its block is first read | Not built. It needs no scan and forgets removed terms, but each probe searches the leaves and needs the term itself. |
| Stored filters | Not built. They would be a new format, and would have to be purged after an erasure. |
| A scan of a snapshot on another thread | Not built. The snapshot would retain replaced leaves for the whole scan. The live scan decodes in place, and another thread loads its blocks. |

## Rules

Each rule has a mutation, named in parentheses. Breaking any of them hides a key.

- A filter passes everything until its scan ends (`filter-passes-all-during-scan`), and receives additions from before the scan starts (`filter-has-terms-added-during-scan`).
- It is probed after the read barrier (`filter-follows-barrier`).
- It has the hidden postings of a catch-up, both scanned and added, because their publication changes no posting (`filter-scans-hidden-terms`, `filter-receives-hidden-terms`).
- It is bypassed while the index may have an overflow posting (`filter-yields-to-overflow`), and by a query that includes conflicts (`filter-yields-to-conflicts`). The first design put conflict postings into the filter, but their own overflow posting would then have needed a flag that only a rebuild clears.
- Snapshots and pages with savepoints do not use it, since they list keys under terms that a rebuilt filter lacks.

A filter starts with room for every posting, and its length is a power of two. After the scan it is folded in half until it has 12 to 24 bits per distinct value, so a filter of five states takes 64 bytes.
Folding also divides the shard's budget: the largest filter is halved until all fit. A filter is built again when it has under 8 bits per value and has grown by half.

## Results

One tree of 14.8 million distinct patient ids in a store in memory, on a busy machine:

| | |
| --- | --- |
| Scan, on the shard's thread | 1.3 s of CPU, in 2,900 steps. It took 3.5 s while each posting's cache miss was between the decoding of two postings. |
| Filter | 32 MiB, and 0.3% of absent terms pass |
| Probe | 30 to 50 ns |

The scan is background work of the class of index builds, so its duration follows the shard's idle time. It was not timed under load or from a cold disk.
