# One call per shard for all queries of a turn

## Problem

In a site of 40 machines, queries caused 88% of the messages between nodes, and limited the site to 100% of its share of the peak. Each page or count made its own call to each of up to 27 shards, and each call had its own read barrier.
[Turns](query-rotation.md) of 0.6 ms let only some of them share packets.

## Options

These experiments ran on `ebdf0299`. A cost model of 40 nodes at the peak, with 2 ms round trips and 50 µs per frame, gave 2.24 frames and 340 µs per request for that commit; a real site gave 2.1 frames and 302 to 380 µs.

| Option, in that model | Frames | CPU, µs | Page p99, ms | Verdict |
| --- | --- | --- | --- | --- |
| An index partitioned by term, which writers mark first | 1.24 | 259 | 7 | Rejected. It saves no CPU, makes writes depend on the term's owner and raises their p99 from 11 to 16 ms, and is about four times the code. |
| That index, validated by shared rounds | 1.61 | 290 | 24 | Rejected. It pays for both. |
| **Bundles, sent by one shard at a time** | 1.15 | 252 | 21 | Chosen. Postings stay with their records, and no promise changes. |
| Bundles from six fixed gateways | | | 36 | Rejected. They saturate. |
| Bundles without a barrier | | 250 | 12 | Rejected. A client could close a case, and then list it as open. |

A prototype then ran on 40 virtual machines with 2 shards each. 100% is 150,000 client operations and 120,000 remote writes a second. It checked no answer.

| Prototype | Highest rate held | Messages at 100%, k/s | Page; lookup p50 at 100%, ms |
| --- | --- | --- | --- |
| Calls per query | 100% | 504 | 106; 89 |
| Bundles with turns of 8 ms | 155% | 140 | 59; 94 |
| The same, with hot keys read at followers and longer epoch grants | 190% to 280% | 125 | 59; 84 |
| An upper bound for an index by term: each query asks one shard | 280% | 94 | 21; 21 |

The model had suggested turns of 1 ms, which was wrong there: turns of 8, 4 and 2 ms gave 184, 428 and 1,220 bundles a second, and lookups of 141, 225 and 404 ms on a noisy day. The machines' clocks differed by up to 27 ms, and two wrong clients of eight doubled the bundles.
A bundle waited 66 ms for its slowest call, against a mean of 29.

## Design

**An item is an ordinary request.** The prototype had its own item format and its own reader, for unordered first pages and counts with equalities only, and the design added route probes for all other lookups.
Here an item is the encoded `ReadPage` or `CountMatches` with its restriction, encoded once for all shards, behind the hash of its term. A shard drops it by its [filter](term-filters.md), or else decodes it and runs the usual executor with the bundle's barrier.
So there is one read path, and ordered pages, ranges, later pages, records and restricted tokens are bundled without further code. A shard that has no match omits the item from its reply.

**Anything unusual is repeated alone.** An item that needs a snapshot, another barrier or too many bytes is *deferred*, and its gateway repeats that part as an ordinary call. So it does after any error of an item, which keeps the retries and errors in one place.
No timer defers an item: in the model, fixed delays made an overloaded site repeat its work. Each call of a bundle has its own retries, so a partition without a majority fails only the reads that need it.

**A read never joins a bundle that has left** (mutation `bundle-is-closed-when-sent`), because that bundle's barriers may precede it. Bundles need no ids of their own; they are calls.

**Forwarding is by item.** A gateway outside its turn passes the item, not the request, to the shard whose turn it is. Authorization, cursors and the merge stay where the request arrived. That serves HTTP, Python, released Java clients and wrong clocks alike.

**One shard plans the turns.** All clients must agree on a turn's length, so each shard with queries reports its load twice a second to the leader of partition 0, and gets the schedule and its clock in the reply.
Gossip in the bundles was considered, but the three rows of the placement never call each other. A turn is the geometric mean of 2.5 ms and the median call, which gives 8.5 ms for the prototype's calls of 29 ms and 1 ms for a call of 0.4 ms.
There are no turns while one would collect under three reads. A gateway then sends at once, but has one bundle in flight at a time for up to 8 ms, which bounds the calls of a sudden load.

**A clock's offset is clamped, not averaged.** Each reply bounds the offset between its two ends, and the estimate moves only as far as those bounds require. A synchronized clock keeps its precision, and a slow reply changes nothing.

**One reply per node was not built.** With 2 shards and turns of 8 ms it would save about 1,600 of the prototype's 220,000 frames a second, and make each shard's reply wait for its sibling.

**Simple counts join bundles until they repeat.** A count that fixes its fields, as that of one patient, is shared only once its gateway has seen it within 5 s. Any other count is always shared, since a dashboard's count may take seconds.
A restriction is part of a shared result's key (`shared-count-has-one-restriction`). At first, counts that a restriction filters were not shared. They read each record, so 4% of them (`RESTRICTED_COUNTS`) overloaded the simulated site, and its median get took 55 ms instead of 3.4.

**Pending changes are found by key and field.** A hit was uncertain if any staged delta shared its one of 4,096 hash buckets, which would defer most pages. Each actor's staged key hashes are now in a ring.
The prototype decoded every delta when it was staged. Here a delta is decoded when a query first asks about its key, so a write pays only for storing a hash. Filters, restrictions and returned records test all fields (`filtered-hit-tests-all-fields`), and a delete has all (`staged-delete-has-all-fields`).

**A restricted page with savepoints is not probed.** A cursor leaves out the shards without the term, so its length would tell a token how many shards have a record that it cannot see.

## Results

`RegistryMixBenchmark NODES 1875[:VARIANT]` has one shard per node, round trips of 1.4 to 2.8 ms and 50 µs per frame. Each row is one window of 0.5 s of simulated time. The site chose turns of 4.3 ms at 40 nodes and 4.9 ms at 100.
The simulator charges messages, frames and writes, but not index reads.

| 40 nodes, 100,000 cases | Frames per request | Messages | Page p50/p99, ms | Lookup p50/p99, ms |
| --- | --- | --- | --- | --- |
| 0.3.1 | 2.03 | 2.79 | 9.4/25.2 | 10.6/27.8 |
| 0.3.1, queries to random nodes | 2.76 | 2.87 | 8.5/22.8 | 9.4/25.7 |
| **Bundles** | **1.27** | 1.30 | 10.2/23.0 | 11.8/19.0 |
| Clients' clocks wrong by up to 30 ms | 1.27 | 1.30 | 10.2/21.5 | 12.0/17.0 |
| 10 s after a restart of all nodes | 1.23 | 1.27 | 10.0/24.8 | 12.1/19.2 |

| Variants, with 20,000 cases | Frames per request | Messages | Page p50/p99, ms | Lookup p50/p99, ms |
| --- | --- | --- | --- | --- |
| Bundles, with pending changes by bucket | 1.24 | 1.31 | 10.7/27.6 | 11.9/27.7 |
| By key and field, which defers a third as many parts | 1.25 | 1.29 | 10.6/27.6 | 11.9/19.9 |
| 100 nodes | 1.20 | 1.27 | 13.4/38.5 | 14.6/32.1 |
| Queries to random nodes | 1.53 | 1.63 | 13.4/28.5 | 15.6/29.8 |
| All requests to random nodes, as over HTTP | 2.85 | 3.01 | 14.1/31.0 | 16.3/27.3 |
| Restricted tokens | 1.27 | 1.33 | 10.8/26.7 | 12.3/27.5 |
| Ordered pages, of which some are later pages | 1.26 | 1.35 | 12.2/30.6 | 12.1/20.3 |
| Ordered ranges | 1.25 | 1.31 | 12.2/28.3 | 12.1/20.6 |
| Lookups with records | 1.24 | 1.29 | 10.0/26.0 | 12.0/27.7 |
| Lookups of five patients | 1.26 | 1.30 | 9.4/24.0 | 11.8/20.5 |
| Grouped counts of random ranges | 1.38 | 1.44 | 10.1/24.8 | 12.2/20.2 |
| Name searches in a postcode, with records | 1.26 | 1.30 | 10.2/26.9 | 11.5/15.6 |
| Restricted counts that read every record | 1.21 | 1.27 | 11.7/29.4 | 13.4/30.9 |
| Multi-gets of ten keys in place of lookups | 2.21 | 4.12 | 14.1/38.7 | 22.1/67.0 |

What remains is about one frame per request of Raft, for gets and writes. Bundles raise the median of queries by about 1 ms here, since this site is not short of CPU.

With 25 requests per node and second there are no turns. The median page then takes 5.5 to 6.3 ms against 5.5 in 0.3.1, and a lookup 6.7 against 7.7, but a request causes about 37 frames against 28.
At 100 requests the turns begin, and those medians are 8.7 against 6.4 ms and 10.4 against 7.7.

**Real processes on one machine gain no throughput.** These are the ranges of three runs of the registry mix on 24 nodes with TLS and 100,000 records, against `c0c228a5`. They shared 32 cores, and the compiler was still running after the 30 s of warm-up. No answer was wrong.

| 24 processes | Before | Bundles |
| --- | --- | --- |
| Closed loop: requests a second | 62,000 to 65,000 | 60,000 to 65,000 |
| CPU per request, µs | 341 to 355 | 315 to 360 |
| Messages; frames per request | 1.8; 0.92 to 1.0 | 0.6 to 0.74; 0.53 to 0.68 |
| Query p50; p99, ms | 39 to 40; 126 to 163 | 48 to 57; 110 to 135 |
| At 2,000 requests a second: query p50, ms | 1.5 to 1.7 | 2.5 to 3.0 |

The prototype's gain came from separate machines, where a frame costs more. This implementation has not yet run there.

## Limits

- HTTP costs 2.3 times the frames of the Java client. Queries cause a sixth of the excess; the rest is the hop from a random node to the replica of each get and write, which only a client that routes by key can save.
- A multi-get makes two calls for each shard that has one of its keys. That does not grow with the site, but it is not bundled.
- A lookup in a nearly idle site asks the whole cover by itself, where the directory needed two calls. So does each lookup while a site runs both 0.3.1 and 0.4.0.
