# Routing selective lookups and sharing counts

Release 0.4.0 replaced the directory with [bundles](query-bundles.md) and [term filters](term-filters.md). Shared counts remain.

## Problem

Postings live in the record's partition, so a lookup by patient id, with one to three hits, must ask enough shards to
cover all partitions: a third of the site. So must every count. At 40 nodes of 2 shards that is 28 calls each, and an estimated
4.8 calls per operation of the registry mix: 2.8 for lookups, 1.1 for counts and 0.9 for pages of small postcodes.

## Options for lookups

| Option | Outcome |
| --- | --- |
| Scatter to a cover, one call per shard | Built. Exact, and free for writes. Kept for sites of up to six nodes, and as the fallback. |
| Durable directory, written before the record | Built, then removed by `e7b12b1`; its parent has it. |
| **Bloom filters in memory, divided by term hash and pulled from the indexes** | Chosen. |
| A filter per partition, copied to every node | Not built. 400 million terms take 500 MB on each node, and each new term goes to every node. |
| A global index, maintained from the writes | Not built. A site applies the writes of all five sites but serves a fifth of the reads. At peak that is about 170,000 changes a second, against 42,000 calls for the postcode counts that it would save. |

The durable directory stored each entry as a record with a set of partitions, so it needed no protocol, and causal consistency made it
exact. But it could not be the default. It doubled the cost of a create, so it had to know the selective fields in advance, and it could
not be added to a table later: that needs proof that no gateway of any site still writes without it, which a split denies. Its entries
also outlived erasures.

The in-memory directory was first dismissed for three reasons, and each had an answer:

| Objection | Answer |
| --- | --- |
| A client can miss its own write. | The guarantee allows a second. Small sites do not route, and `Curie-After` bypasses it. This is the price paid. |
| Every shard must tell every other that it is current. | The directory polls its own cover, only when a lookup finds its last poll 0.6 s old. A source that is not fresh only adds its partitions to the answer. |
| A restart needs a scan of the site's indexes. | Lookups drive the scan in small steps, and scatter until it ends. Total scan work does grow with shards times records: an estimated 2 minutes for 400 million records on 160 shards, not measured. |

No timer decides whether a hit is right: hits still come from the record's partition, after a read barrier.

The first version had a wrong answer, found by reading it and fixed by `8bbfbc1`: a lookup on a second index during a poll made that poll count as
the end of the index's scan. The random simulation missed it, since it has one index and rarely seven nodes.

## Options for counts

A cache on each gateway would see each of 40 diseases about once a second at peak, and miss half the time. So one shard per count, chosen
by hash, holds the result for 0.9 s, and gateways cache it for the rest of that time, which keeps a single hot count from overloading that
shard. A selective count is routed and not cached, because the two ages would add up to more than a second.

## Measurements

Simulator, calls to other shards per request. The first two rows used one sequential client; the others are
`MessageCountTest -DnodeCounts=3,40,100`, with 200 requests per node and second, and include the polls.

| Nodes of one shard | 3 | 40 | 100 |
| --- | --- | --- | --- |
| Lookup with 2 hits, scatter; any count was the same | 0 | 14.2 | 36.2 |
| Lookup with 2 hits, durable directory; and one more write per create | 0 | 2.7 | 2.8 |
| Lookup with 1 hit, in-memory directory | 0 | 2.0 | 2.2 |
| One frequent count, shared | 0 | 0.01 | 0.01 |
| First page of a frequent term | 0 | 0 | 0 |
| Page of a term with 15 matches | 0 | 12.4 | 32.3 |

On separate machines, 40 nodes spent 2.5 times the CPU per operation of 5 with the durable directory (295 and 120 µs, 2 shards), and 1.7 times with this
design (155 and 93 µs, 1 shard). The node sizes differ, so this is not a controlled comparison. See [large-sites.md](large-sites.md).

## What remains

The last row. Each key of a page must match during the request, so a page whose keys lie on 28 shards needs 28 barriers, whatever
finds the keys. A cache would have to be invalidated before each write is visible, which needs leases or lets a dead cache block writes
([built and measured](page-fan-out.md)).
The directory could skip the shards without a match, which helps only below about one match per shard.

## Building the directory in a large site

A site of [105 nodes](large-sites.md) collapsed from cold. This account comes from the code and arithmetic; no metric of that run confirms it.

- A step of a scan reads about 6,000 postings, and a subscription takes one every 3 ms per source. With 239 million records on 70 sources that is 570 steps and at least 120 s.
  With 80 shards it is at least 15 s for 30 million records, and 200 s for 400 million.
- Only a lookup triggered a step, and until the scans end each lookup calls the whole cover. So the load that built the directory also overloaded the site, which made each step's barrier take seconds.
- Five polls in a row that time out after 2 s end a subscription, and its successor starts the scan again. At that run's p99 of 14 s, some scans probably did.

A scan now goes on by itself for 10 s after its directory's last lookup, so a few lookups per shard and 10 s build it at full speed. It stops after that, because the term logs of an unused directory expire and the scan would be wasted.
`scanOfSeveralStepsGoesOnBetweenLookups` covers that. It was not measured in a large site.

Later changes keep a built directory usable [in an overloaded site](overloaded-large-site.md#the-term-directory). **A cold site under its full load can still collapse.** These would prevent it, and are not built:

- A source scans once for all its subscribers, and keeps the hashes by slice until they are fetched. That divides the work by the size of the cover.
- A gateway limits its concurrent lookups without a route, and refuses the rest, so that other requests and the scans keep their share.

## Routing rules

| Request | Shards asked | May miss |
| --- | --- | --- |
| First page or count of a selective term, such as a patient id | One for the term's directory, then one per partition with a match | Matches that are less than 0.9 s old |
| Any other count | None if the node has a recent result, or else the one shard that shares it. That shard asks a third of the site once per 0.9 s. | Changes of the last 0.9 s |
| Unordered page of a frequent term | None: the node's own partitions fill it | Nothing |
| Unordered page of a term with about as many matches as `limit`, or fewer | Up to a third of the site | Nothing |
| Ordered page | A third of the site | Nothing |

A request with a `Curie-After` header (`Request.After` in Java), with any version, uses neither the directory nor a shared count. One with
`include_conflicts` does not use the directory. `as_of` is that of the
oldest information in the answer.

A node treats the fields that a `where` fixes as selective while most of its recent results for them had few matches: at most three, or a
ninth of the site's shard count if that is more. The directory is a Bloom filter per partition, divided among the shards by the hash of
the term. It takes up to 48 MiB of heap per shard and holds no field values. It is not stored: lookups fill it from the indexes, using at
most a sixth of each shard's time. Until then, lookups ask the replicas. A lookup waits for the next poll of a source that has not been heard from for 0.9 s, unless that source is
failing or has a reduced weight. Only lookups refresh the directory, so below about ten lookups per shard and second, some of them wait for polls of a third of the site.

## Messages by site size

Messages that one of two sites sends, before the transport batches them. Each node has one shard, leads four partitions
and receives 200 requests a second, which is too few for requests to share messages.

| Nodes in a site | 3 | 40 | 100 |
| --- | --- | --- | --- |
| Per idle node and second | 77 | 90 | 84 |
| Per get | 2.7 | 4.5 | 4.6 |
| Per update | 6.9 | 8.2 | 8.8 |
| Per first page of a frequent term | 4.1 | 6.5 | 6.6 |
| Per lookup with one match | 4.0 | 6.6 | 7.2 |
| Per page of a term with 15 matches | 4.1 | 102 | 228 |
| Per count, all of the same term | 4.1 | 0.13 | 0.13 |
| Busiest node when idle, sent and received per second | 168 | 542 | 1,037 |
| Busiest node under updates, likewise | 2,922 | 4,944 | 6,264 |

Two things grow with the site. A page of a term with few matches [asks up to a third of it](../docs/queries.md#large-sites). The control
members answer every shard's reads of the epoch register between two grants.

Lookups took 7.4 and 8.9 messages while each poll had its own read barrier. A source now shares one among the polls of 0.1 s, and the directory
subtracts its age from the 0.9 s.

The command below takes about 5 minutes. It prints these figures, and allows a growth of less than 20% from the second
size to the last, except for the rare term's page. `bin/test` runs it with 3, 12 and 24 nodes.

```sh
mvn -pl curie-simulator -am test -Dtest=MessageCountTest -Dsurefire.failIfNoSpecifiedTests=false -DnodeCounts=3,40,100
```
