# The site run: the limits of five sites with fewer machines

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

That set-up reproduced the limit of the full run for 6.3 core-hours a minute, against 17. It taught the rules below.

- **A shard's busy share says little.** It is wall time. At 40% the median shard was 51% busy, ran for 34% of the time and waited for a core for 35%, and five times the load made only 1.4 times the frames. Hypervisors stole 0.45 of 4 cores on average, and up to 2.4.
  So the nodes now export their shards' running and waiting times and the machine's stolen time, and each step reports them.
- **A ramp must end at its first overload.** The backlog and its catch-up spoiled the next 30 s.
- **Cold JVMs need a slow start.** A first step of 40% failed 13% of the requests in the next one.
- **Steal time moves between machines,** so selecting machines does not remove it. Repeated ramps differed by one step of 25%.

Three shards on 4 cores held no more than two, with 9% more CPU and a third more messages. A minimum loop period, fixed weights, larger send windows and 240 partitions gained nothing; the last raised the lag to 3 to 5 s.

## The writing sites

Every site applies every write three times, whatever its size. At 100%, a node of a writing site of 10 therefore applies 45,000 writes a second, and at 300% 135,000. Four cores cannot do that.

| Option | Verdict |
| --- | --- |
| Small sites that empty the deltas which they receive | The experiments did that. It needs code in the server that drops data, rules out the final comparison, and still saturated between 150% and 190%. |
| Sites of one node, with one replica | All sites have the same shard count, so two shards would apply all writes. |
| A generator that speaks the stream protocol | It would be a second implementation of epochs and streams. |
| **Normal sites that get only writes** | Chosen. The servers are unchanged, and all records are compared at the end. |

The first guess was that one writing site of 40 nodes would have a wide margin, because it serves no reads. It has none, since a local write costs far more than a remote one:

| Experiment | Measured site | Writing site |
| --- | --- | --- |
| 3 + 3 nodes, 8,000 writes/s in the writing site and almost no other load: a shard's running time | 0.19 | 0.46 |
| 4 + 4 nodes of 3 cores at 200%: cores of a node; a shard's running time | 1.71; 0.72 | 1.68; 0.71 |
| The same at 300% | 1.84; 0.70, and no failure | 2.05; 0.76, and 9% of the writes failed |

These are single runs on busy machines. In the last two rows, the host withheld over a third of the CPU time that the run asked for.
If one site's writes cost a node of 40 one unit as remote writes, they cost 2.5 as local ones, and the measured site's reads cost at least 4.5. That gives this extrapolation:

| Writing sites | Machines | Units per node; the measured site has 11 or more | Local writes of the hottest key at 300% |
| --- | --- | --- | --- |
| 4 x 10 | 40 | 26 | 4,500/s |
| 1 x 40 | 40 | 11 | 18,000/s |
| 4 x 20 | 80 | 13 | 4,500/s |
| **2 x 40** | 80 | **8** | 9,000/s |

With one writing site, the hottest key about doubles the work of its shards, which may end a ramp between 150% and 200%. So the manual recommends two. Each step names the side that failed, and has both sides' CPU.
The measured site then has two streams in each direction instead of four. Streams and epochs took 3% of its CPU with four.

Sending the writes as bulks was built and removed. It saved nothing: 0.57 of a shard at 7,000 writes/s. A bulk also runs the writes of one key in turn, so the hottest key would have set the latency of each large one.

## Forty nodes on one machine

Forty cold JVMs on 9 cores had not finished compiling after 7 minutes, so a site's nodes can share one. An experiment on ebdf0299 also slowed all clocks 16 times, so that each node saw the peak.
That needed hooks in the server's loop, clocks and disk, and overstated CPU time 1.5 times. It was left out: the simulator already counts messages at any rate, and `MessageCountTest` bounds them at 40 nodes with remote writes.

On 32 cores, the whole script with 40 + 6 nodes took 256 s. The site held 10%, or 15,000 operations/s, at 800 to 920 µs and 3.6 to 6.0 frames per operation. At 15% the writing site fell behind. The host withheld a quarter of the CPU time.

## Checks

Each case but the 256 hottest belongs to one process, which alone can check answers about it. A writer's cases would then never be checked in the measured site, so each writer reads there once for every 200 writes.

The processes pass barriers through records in the measured site. One that sees an overload simply goes to the next barrier, and the others poll for that, so a step that fails needs no further signal.

An echo needs no program on the servers if it is a TCP handshake. A request that a shard answers at once would have included that shard's queue.
