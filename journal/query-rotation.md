# Queries take turns among the shards

Release 0.4.0 replaced the fixed cycle with [bundles](query-bundles.md), whose turns the site chooses.

## Problem

A page of a rare term calls [a third of the site](page-fan-out.md). At the target rate each of a shard's 13 links to its row carries about 75 such calls a second, so hardly any two share a frame.
No pause on a link can change that, and postings by term break the promise that other partitions keep serving.

## Options

| Option | Verdict |
| --- | --- |
| Pass a page along a ring of the row | Not built. All pages would share one link, but wait for 13 hops. |
| Send wide pages to a few fixed aggregators | Not built. By arithmetic one aggregator per row needs half of a shard at the peak, and all of it at twice that. |
| Forward wide pages to an aggregator that changes with the clock | Not built. It would serve HTTP clients too, but adds a round trip to the slowest requests, and a second place that runs a page. |
| **The client chooses the gateway by the clock** | Chosen. It needs no message and no server code, and lookups and counts share the same frames. |

`QueryRotation` gives each shard a turn in every cycle. The cycle is fixed, not the turn, so a turn brings a shard the same work at every site size: the cycle times the share of its time that it spends as a gateway of queries.
The gateway holds nothing back. Its iterations get longer during its turn, and that makes the batches.

One client sends at most 32 queries in a row to a shard, so a burst or a stopped clock still uses the whole site. Retries go to random shards.

## Results

`RegistryMixBenchmark 40 RATE`, with one shard per node, 8 clients with equal clocks, and 50 µs per frame. Each cell is one window of 0.5 s.

| Cycle | Frames per request at 1,875/s per node | Postcode page p50/p99, ms | Frames at 3,750/s | Postcode page |
| --- | --- | --- | --- | --- |
| Random gateways | 3.96 | 8.0/19.2 | 2.72 | 8.6/25.7 |
| 25 ms | 3.34 | 8.0/18.2 | | |
| **50 ms** | 3.12 | 8.5/22.0 | 1.99 | 9.8/25.7 |
| 100 ms | 2.89 | 9.0/19.8 | 1.84 | 11.2/25.9 |

The calls batch well, but the replies less so, because each leaves when its own barrier ends. A longer cycle saves little more, and would make the bursts of a workload of only queries long.

**Processes.** One site of 24 nodes, each with one core and one shard, had 312 partitions, 300,000 records and TLS. Six clients on the same machine switched between random gateways and turns every second, for 7 s each in all.
A page calls at most 8 nodes there. CPU time is that of the shards' threads. No request failed, and no answer was wrong.

| Random gateways / turns | Frames per operation | µs per operation | Median page, ms |
| --- | --- | --- | --- |
| 45,000/s | 4.39 / 3.63 | 346 / 314 | 2.7 / 4.2 |
| 70,000/s | 2.76 / 2.20 | 229 / 210 | 7.8 / 8.6 |
| Closed loop, about 95,000/s | 1.94 / 1.33 | 177 / 151 | 15.1 / 15.7 |

The p99 was 40 to 100 ms with either variant. The load generator had only 8 cores, and probably set both that and the closed loop's rate. No run on separate machines has used turns.

## Limits

HTTP and Python clients gain nothing. With 80 shards a turn lasts 0.6 ms, so clients whose clocks differ by more batch only their own queries.
