# The site run: the limits of five sites with the machines of two

## Problem

Five sites of 40 nodes need 200 servers and 40 clients, which is too expensive for iteration. Small local clusters hide what limits a large site: the fan-out of queries, a hot key's share of one shard, and the slowest of 80 shards.

## The first experiments

They ran on ebdf0299, with one site of 40 virtual machines of 4 cores and four sites of 10 that only wrote. 100% is 150,000 operations/s beside 120,000 remote writes/s. Each figure is one step of 8 to 30 s, and no answer was checked.

| Configuration | Highest rate held |
| --- | --- |
| Unchanged | 60% to 80% |
| With the [hot key's defect](feedback-loops.md) fixed | 80% to 100% |
| With [bundled queries](query-bundles.md) too | 125% to 155% |
| And hot gets at followers, longer grants and admissions without a time limit | 190% to 280% |
| Upper bound: every query on one shard | 280% or more |

That set-up reproduced the limit of the full run for 6.3 core-hours a minute, against 17. It taught these rules:

- **A shard's busy share says little.** It is wall time. At 40% the median shard was 51% busy, ran for 34% of the time and waited for a core for 35%, and five times the load made only 1.4 times the frames. Hypervisors stole 0.45 of 4 cores on average, and up to 2.4.
  So the nodes now export their shards' running and waiting times and the machine's stolen time, and each step reports them.
- **A ramp must end at its first overload.** The backlog and its catch-up spoiled the next 30 s.
- **Cold JVMs need a slow start.** A first step of 40% failed 13% of the requests in the next one.
- **Steal time moves between machines,** so selecting machines does not remove it. Repeated ramps differed by one step of 25%.

## The writing sites

Every site applies every write three times, whatever its size. At 100%, a node of a writing site of 10 therefore applies 45,000 writes a second, and at 300% 135,000. Four cores cannot do that.

| Option | Verdict |
| --- | --- |
| Small sites that empty the deltas which they receive | The experiments did that. It needs code in the server that drops data, rules out the final comparison, and still saturated between 150% and 190%. |
| Sites of one node, with one replica | All sites have the same shard count, so two shards would apply all writes. |
| A generator that speaks the stream protocol | It would be a second implementation of epochs and streams. |
| **One writing site as large as the measured one** | Chosen. It has the same 40 machines as the four small ones, applies no more per node than the measured site, and serves no reads. The servers are unchanged, and all records are compared at the end. |

The price is that the measured site has one stream in each direction instead of four, and admits one origin's epochs. Streams and epochs took 3% of its CPU with four, and 23,000 messages a second. The hottest key also has two concurrent writers instead of five.
The script accepts any list of sizes, so a run with more machines can have four writing sites.

## Checks

Each case but the 256 hottest belongs to one process, which alone can check answers about it. A writer's cases would then never be checked in the measured site, so each writer reads there once for every 200 writes.

The processes pass barriers through records in the measured site. One that sees an overload simply goes to the next barrier, and the others poll for that, so a step that fails needs no further signal.

An echo needs no program on the servers if it is a TCP handshake. A request that a shard answers at once would have included that shard's queue.
