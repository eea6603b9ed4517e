# Pages in a large site: a scatter in one round

## Problem

Postings live with their records, so a page of a small postcode asks up to a third of the site, and each shard runs a read barrier. The gateway asked its own shard
first and then extrapolated, so at 40 nodes 70% of those pages took two rounds or more.

## Options

| Option | Outcome |
| --- | --- |
| Several rounds (before 67ee9980) | The fewest calls of any scatter, and the highest latency. |
| **One round, with a fan-out remembered per query** | Chosen. |
| Postings partitioned by term (24c16591, reverted by the next commit) | The fewest messages, but one partition's outage stops the writes of others. |
| A fan-out estimated from the gateway's own postings | Not built. Ten local hits are so small a sample that a safe estimate asks twice the shards. |

**One round.** `FanOutCache` holds 65,536 fan-outs per shard, by the hash of the query and its limit, with a margin of three standard deviations.
An uncached query gets nearly the highest recent fan-out of the uncached queries on the same fields, because a term that nobody asked for is probably rare.
A wrong entry costs calls or a second round.

**Postings by term.** Every key of a page must match during the request. So either the page asks the record's partition, or a change tells the term's owner
before it is visible. In the prototype, the leader of the partition that a term hashes to holds the term's first postings in memory, as grants of the records' leaders.
It answers after one barrier.

- A record's leader revokes a grant before it proposes a write, or stages a remote delta, that touches the index's fields. Before a catch-up's rows, and before
  its first change after an election, it revokes all grants at every owner.
- Additions arrive through the polls of the [term directory](term-routing.md). After an addition or a revocation, the next page reads that partition's postings again.

Durable postings would be written for every indexed change of all five sites. Grants cover only the postings that pages return, so this variant is the cheaper one for writes.
It leaves patient lookups and counts as they are.

## Measurements

**Simulator.** `RegistryMixBenchmark NODES RATE` runs the registry mix on a site, while a second one writes as four would. It has 100,000 cases, pages of 20, one shard per node,
and round trips of about 2 ms. Each row is one window of 2 s. Messages are all that the site sends per request, before the transport batches them. Times are p50/p99 in ms.

| Nodes, requests/s each | Design | Messages | Of these, Raft and barriers | Postcode page | Write |
| --- | --- | --- | --- | --- | --- |
| 40, 1,000 | Several rounds | 8.8 | 6.9 | 7.3/18.6 | 3.2/8.9 |
| | **One round** | 9.6 | 7.4 | 5.1/13.7 | 3.3/8.9 |
| | By term | 6.0 | 4.8 | 4.2/14.8 | 3.2/8.8 |
| 100, 500 | **One round** | 19.3 | 14.5 | 5.4/13.4 | 3.1/8.4 |
| | By term | 8.2 | 6.3 | 4.3/12.5 | 3.1/8.7 |
| 100, 1,000 | **One round** | 15.5 | 11.5 | 5.4/16.2 | 3.3/9.4 |
| | By term | `overloaded` in the warm-up | | | |

We suspect the last row's empty caches: a term's first page asks up to 400 partitions one by one.

**Processes.** Two sites of 7 virtual machines with 4 cores and 4 shards each, so that a scatter asks about 10 shards. They had TLS, a million records, no delay between them,
and a closed loop with 38% writes, at 83,700 operations/s. A temporary switch rotated the design every 10 s in a fixed order, ten times each. Times are medians of
13 servers' own percentiles. No answer was wrong, and no request failed.

| Design | Throughput | Postcode page | Patient page | Write | Calls to replicas, for one page of each kind |
| --- | --- | --- | --- | --- | --- |
| Several rounds | 1.04 | 44/138 | 42/122 | 16/58 | 6.0 |
| **One round** | 1 | 38/126 | 46/139 | 18/63 | 5.9 |
| By term | 1.07 | 23/121 | 41/127 | 17/58 | 3.3, and up to one to the owner |

With a cover this small, one round gains little: the other classes lose about what the postcode pages win.

**Faults.** `PartialOutageTest` stops two of 12 nodes, so that some partitions lose their majority. 442 of its 600 records stay readable. With the scatter, each readable record
accepts a write. With postings by term, 315 do.

## Decision

The scatter stays. Postings by term save 37% to 57% of the messages and serve 7% more at saturation, but hardly change the p99, and they break the promise that other partitions keep serving.
Durable postings would too. Without a clock, a writer that cannot reach the owner's majority cannot know that the owner has stopped answering.

One repair was not built: a generation in the epoch register, which each page reads and a blocked writer raises. It puts the control members back
[on the request path](large-sites.md#the-control-members), and each election would empty all caches. The prototype ran no random fault seeds, and it does not revoke grants before a restore or
bound them.

## Wrong guesses

- That remote writes would cancel the gain. Revocations were 0.01 messages per request.
- That the simulator's defaults would do. Its cache of 16 KiB also sizes the term logs, which overflowed between two polls. Lookups then scattered, at 17 messages per request.

## What remains

Messages per request grow 1.6x from 40 to 100 nodes. Throughput per core was not measured at those sizes.
