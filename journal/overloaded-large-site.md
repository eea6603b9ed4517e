# Why an overloaded large site stayed overloaded

## Problem

A site of [105 nodes](large-sites.md#one-site-with-400-million-records) collapsed under 90,000 operations/s from cold, and its control members were saturated even during the bulk load.
The first account blamed pages and the unbuilt term directory, by arithmetic. It explained how the site became overloaded, but not why it then served half of what it served under a fifth of the load.

## What the run's own records showed

Nobody had counted the lines of the nodes' logs. 16,918 of them said `The link to ... is cut`, nearly all in the three minutes of the collapse. No link was cut. One ordinary node's samples:

| 15 s from | Messages sent a second | Bytes each | Frames a second | Loop iterations a second, both shards |
| --- | --- | --- | --- | --- |
| The start of the load | 40,000 | 63 | 2,400 | 226 |
| 15 s later | 54,000 | 74 | 2,800 | 293 |
| 30 s later | **312,000** | 33 | 920 | 9 |
| 45 s later | 160,000 | 40 | 2,000 | 53 |

`RelayNetwork` treats a round trip above 250 ms as a bad link, and pinged such a peer through all other nodes within a second. In an overloaded site every link is that slow. Each of a node's 2 shards then pinged 208 peers through
26 relays in each of 4 ticks a second, and a relayed ping with its reply is 4 messages. That is up to 346,000 messages per node and second. No metric has the messages by type, so their share of the sample is unknown.
88% of the relayed links were between shards of different indexes. Those pass through a queue that drops messages beyond 65,536, which probably made them look cut.

The same samples explain the control members' packets. The earlier note compared 1,700 extra frames with 12,700 extra packets, and called the difference unexplained. But every node, also an idle one, counted 8 to 10 TCP segments per frame,
presumably those of the tunnel. At that ratio the extra frames account for all extra packets, and their number fits one register round always in flight from each shard.

## The search for relays

| Option | Verdict |
| --- | --- |
| Stop relaying in large sites | Not built. One cut link would then stop the site's epochs. |
| Search only while few peers are late | Not built. A node that reaches only one other node has many late peers, and needs the search most. |
| **Bound the search per shard** | Chosen. A tick searches for at most two peers, and never for one that has answered late. Every other peer gets one random relay, and the relay that last worked. |

In the simulator, all links of a site were delayed for 4 s after each node had called each other one. Cells are relayed messages per node, before and after the change.

| Nodes | Delay of 150 ms each way | Delay of 5 s |
| --- | --- | --- |
| 40 | 6,398; 782 | 1,638; 438 |
| 100 | 39,921; 1,905 | 10,098; 1,158 |

`PartialCutTest` has the first row, and still finds the only relay of a large site in time.

**That was not the whole storm.** `LargeSiteBenchmark 40 40 20:2 900:5 20:10` overloads a simulated site many times over for 5 s. Ten seconds after the load had ended, it served nothing with the old search, and had only just resumed its
epochs with the new one. Pings had fallen from 3,100 to 1,400 per node and second, but the most frequent message in both runs was `Running`, at up to 4,700. So the 312,000 above probably included many of those too.

## Heartbeats of slow calls

A shard sent one `Running` for each call that was older than 100 ms, ten times a second. The simulation showed that shortly before the first run of [5 x 40 nodes](five-sites-of-40.md) did: single nodes sent 200,000 to 730,000 messages a second,
against a normal 18,000, and refused calls at the bound of 65,536 running ones. Now one message carries all calls of a client. In the second run, which had this change and the next, the highest rate was 123,000.

## Reads of the register

Between its release and the next announcement, a shard reads the register for every write. It started the next round as soon as one had ended, so the members' shard 0 was saturated in each gap, just when the coordinator needed it to end the gap.

| Option | Verdict |
| --- | --- |
| One round per node instead of per shard | Not built. The replies to a node's shards already share frames, so shard 0 would save little. |
| No leaderships on the members' shard 0 | Not built. It moves their load to the few nodes that share their partitions. |
| A fixed interval between rounds | Not built. The 40 ms that slow machines need would set the p99 on a fast network, where the gap lasts a few milliseconds. |
| **A pause in proportion to the mean round** | Chosen: one mean round per 40 shards, and at most 100 ms. The publication of an epoch skips it. |

`LargeSiteBenchmark 40 8 100:3 300:3 500:3` simulates 40 nodes of 2 shards, with 200 µs per frame. Each row is the last second of its phase in one run, or the last that had finished. Latencies are p50/p99 in ms.

| Requests per node and second | Pause | Register requests a second | Epochs a second | Write | Get | Postcode page |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | No | 4,707 | 8 | 7/31 | 5/27 | 15/43 |
| | Yes | 3,752 | 8 | 7/29 | 5/32 | 15/42 |
| 300 | No | 10,008 | 5 | 11/58 | 7/50 | 21/88 |
| | Yes | 5,475 | 8 | 9/40 | 6/43 | 17/55 |
| 500 | No | 9,567 | 6 | 13/63 | 8/55 | 25/95 |
| | Yes | 5,170 | 7 | 10/41 | 7/45 | 19/59 |

The pause was expected to trade latency for the members' time. Under load it lowered the latency too, because the members also lead partitions, and epochs changed sooner.

## The term directory

Two of its rules added load exactly when the site was slow:

- A source was polled every 0.6 s and trusted for 0.9 s. Once a poll took over 0.3 s, lookups called that source until the next reply came. A poll now starts earlier by twice the last one's duration, which covers polls of up to 0.45 s.
- Five failed polls replaced a source, and the new one was scanned from the start. Now no source is replaced while most of them fail.

Two new counters show how many partitions a lookup asks. In the first run of 5 x 40 nodes they showed that this was not enough. All three replicas of the hottest key's partition became slow, and every cover includes one of them.
Their polls came too late, so each of a site's 15,000 lookups a second called one of the three shards that were already the busiest. Lookups then asked 100 to 980 of the 1,024 partitions, against 14 in the site that held the peak for 45 s.

A lookup now **waits for the next poll** of a stale source, since one poll serves all lookups. The first version waited for any source. In the second run that would hold lookups for up to 2 s behind a starved machine, although
their calls could have gone to other replicas. Now a lookup waits only for a source with the full weight, and not for one whose last poll failed. That last change has not run on separate machines.

**No gain in throughput was shown.** The second run's lookups asked 3 to 13 partitions at 150,000 operations/s, but it failed at a lower rate than the first. It also followed a heal and a restart of all nodes, so the two are not comparable.

## Two slow replicas stop a site

The second run tipped over at 300,000 operations/s, first in site 0. These are its samples of 15 s around that moment:

| Node | Stolen cores, of 4 | Busy share of its shards | Iterations a second, all 3 shards | Entries waiting to be applied |
| --- | --- | --- | --- | --- |
| 35, which served almost no client | 2.2 to 2.6 | 57%, then 100% | 201, then 13 | 2,830, then 12,518 |
| 34, which shares its partitions | 0.5 to 0.7 | 75%, then 100% | 586, then 10 | 160, then 1,147 |
| A typical other node, at the end | 0.1 to 0.3 | 60% to 85% | 1,000 to 3,700 | Under 150 |

Weights cope with one slow replica of a partition. With two, every commit and barrier waits for one of them, and an epoch waits for the release of every partition. The site's epochs fell to 0.1 a second, and
its lag rose by a second per second. It then needed a catch-up, whose work took over half of node 34's time. Weights were lowered on many other shards meanwhile, which moved up to 60 leaderships per node in 15 s.

## What remains

- Each source still repeats its scan for every subscriber, so 400 million records on 80 shards need at least 200 s of light lookups. A site that gets its full load sooner scatters every lookup meanwhile.
- A gateway does not limit such lookups apart from its other requests.
- Nothing moves replicas off a machine that stays slow. It leads nothing, but its partitions then have no slack for a second slow replica.
- Nothing spreads the reads of the hottest key before its leader refuses them. It got 8,000 to 9,500 a second at the peak.
- Two busy partitions of one leader are still [not separated](large-sites.md#what-remains). The draft was left out, since the overloaded shards of these runs were the three replicas of one partition, or slow machines.
- No site of over 40 nodes has run on separate machines with these changes.
