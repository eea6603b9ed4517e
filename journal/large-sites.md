# Throughput of large sites

## Problem

40 nodes gave 0.39 of the throughput per core of 5. After [routing](term-routing.md) it was 0.45. All figures are from virtual
machines of 2 cores and 1 shard, whose traffic passes through a tunnel on the same cores, in a closed loop of 400 requests per node.

At 40 nodes the shard thread was about half idle, and the tunnel used 0.9 cores for 21,000 packets a second in and 27,000 out: 12 per operation,
against 3 at 5 nodes. A shard has about 47 busy sockets there, so few messages share a packet.

## Reading from one row

A gateway used to choose a random cover for each read, and so called every shard. It now reads from its own row of the
[placement](placement.md), so the nodes that it calls are those that call it. This was not measured by itself.

## Pacing flushes

Settings alternated every 15 s in one process (1f84d85 has the client's part and the acknowledgments). Each cell is one run of 11 s.

| Pause per flushed socket: server, client | 5 nodes, operations/s | 40 nodes, operations/s | Write p99 at 40, ms | Packets in per node |
| --- | --- | --- | --- | --- |
| None | 39,400 | 154,800 | 560 | 20,900 |
| 100 µs, 50 µs | 42,600 | 130,800 (one node overloaded) | 6,400 | 21,600 |
| 250 µs, 100 µs | 42,300 | 106,200 (one node overloaded) | 8,200 | 16,400 |
| 600 µs, 250 µs | 47,100 | 172,000; 174,400 | 242; 276 | 11,800 |
| None, with `TCP_QUICKACK` off | 39,900 | 157,200 | 488 | 18,800 |
| 250 µs, 100 µs, with `TCP_QUICKACK` off | 44,000 | 185,200 | 435 | 17,200 |

Pacing helps 5 nodes as much as 40, so the ratio stays between 0.46 and 0.53. It was kept for the server. In the client, a pause of 4 ms would
merge only a fifth of the requests. Delayed acknowledgments alone gained nothing.

A fixed pause would cost milliseconds per hop on a fast network. The first adaptive version (`64b9813`) followed the kernel's smoothed
round trip. That includes delayed acknowledgments: 2.3 ms on loopback, where the least round trip is 7 µs, and it would have risen with the
pause. The pause now follows the least round trip of a TCP handshake, and is off below 0.4 ms. The tunnels have 0.8 ms.

At first every flushed output counted. But an HTTP connection has one response at a time, so no pause merges its packets, and by
arithmetic 0.27 ms for each would cap a shard at 3,700 responses a second. A client now counts only if the flush carries several of its
responses, and another shard of the node never does. The table predates that change.

In the two overloaded runs, gets and writes waited for seconds while queries did not: the client retried them on the same leader. It now
retries a get on another node.

## The control members

Messages per operation are flat from 40 to 100 nodes in the simulator, but those of the busiest node are not: with 200 writes per node and
second, a control member handles 21,000 a second at 40 nodes and 33,000 at 100. Above 40 shards, epochs now get longer with the shard count.

100 machines then ran at 42,000 to 179,000 operations a second, no more than 40 did. The five control members were saturated, at 30,000
packets a second each way, while other nodes used 1.1 of 2 cores. The coordinator changed 40 times in three minutes, and since most pages
touch a control member's partitions, they waited for up to 14 s. The JVMs were still compiling. Two causes were removed afterwards
(`821aec9`), but 100 nodes were not run again:

- A register round took longer than its fixed retry timeout of 10 to 20 ms, so nearly every round was resent to all members. The timeout now
  follows the mean round.
- Each shard's poll of the catalog scanned the system table, on three nodes that are also control members.

Not built: fewer partitions on control members, and one register round per node instead of per shard.

## Five sites of 40 nodes

The figures are in [figures-0.1.0.md](figures-0.1.0.md#scale). An earlier run, with the durable directory, 16 larger clients and 1.6 million
active records, reached 318,000 operations a second at 760 µs each. This one reached 903,000 at 323 µs, with 40 clients that each drive one site. The
clients probably limited the earlier run, so the ratio overstates the gain.

Left unexplained:

- Replication fell behind at 750,000 operations a second, in three of the five sites, while the median node used 2.0 of its 4 cores and the busiest 3.0.
  Admission waits for the slowest partition, so one slow machine may be enough.
- The coordinators changed about 70 times in ten minutes, mostly under the mixed load and never during the bulk load.
- The last 10% of a heal's transfer took as long as the first 90%.

## Wrong turns

- One load generator thread handles about 22,000 operations a second. The first run measured that and not the servers.
- The benchmark reported the heal as complete after 298 s, while the status showed partitions applying for 100 s more. It tested `indexing` with an
  unordered page, which asks one shard. It now uses an ordered one.
- Without `-XX:+AlwaysPreTouch`, first-touch page faults made a different node the slowest every few seconds, and 40 nodes ran at 65,000 operations
  a second for three minutes.

## The pause between flushes

If the least round trip inside the site is
0.4 ms or more, a shard's loop pauses its output, for a third of that round trip per peer or pipelining client that the last flush wrote to.
Pauses below 1 ms are skipped, and the longest is 26 ms.

## One table and longer phases

These runs have epoch grants, G1, the [larger stream window](hot-partition.md) and [one table for all clients](benchmark-oracle.md#several-processes).
Nodes have 4 cores and 2 shards, and all are up. Each row is one phase of 180 s. The echo has 200 bytes, at 2,500 requests per node and second.

| Nodes | Operations/s | CPU each, µs | Write p50/p99, ms | Read | Page | Echo p99 | Visibility p50/p99, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 x 9 | 170,000 | 418 | 43/498 | 30/334 | 79/2,400 | 12 | 0.9/31 | 35,293 |
| 5 x 9, other machines | 110,000 | 559 | 30/6,775 | 22/6,767 | 53/5,648 | 10 | 0.5/1.6 | 3,791 |
| The next phase there | 170,000 | 408 | 42/146 | 30/147 | 73/271 | 10 | 0.8/4.7 | 0 |
| 1 x 40, 30 million records | 150,000 | 362 | 74/228 | 38/138 | 104/420 | 28 | | 0 |

- **One starved machine sets its site's pace.** In the first row, two machines of one site were saturated, with up to 3.1 of 4 cores lost to steal time. That site made 0.5 epochs a second, and the
  others 5 to 6. An admission takes at most 16 epochs of a busy partition, so by arithmetic that rate barely keeps up. Nothing moves leaders off a slow node, since the balancer counts requests.
- **The second row's tail is its first 30 s,** in which all ten clients had a p99 of 3 to 16 s while the nodes' lag metric stayed under 1.5 s. Afterward it was typically 60 to 125 ms. Only this run let the
  clients' pre-touched heaps grow, which is the suspect; it was not confirmed.
- In the third row the nodes' lag metric, sampled every 10 s, never exceeded 1.5 s. That is unexplained, given the probe's 4.7 s.
- The median node's busier shard is occupied 80% of the time at 170,000/s. A profile is flat: applying entries 23%, of which remote deltas are half, and flushing sockets 10%.
- The 40 nodes refused 99,608 requests as `overloaded` in the warm-up, which starts at the full rate. Their final comparison with the writes was skipped.
- The final checks of 2 million records on 5 x 9 took 47 and 42 s. The nodes read each record once for its hash and once per index.

**The coordinator's 70 changes did not recur, and their cause was not found.** There were none in 5, 8 and 9 minutes of load, although partitions changed leaders up to 5 times a second in the first row.
The control group has the same election timeout of 400 ms, so stalls of overloaded control members, which grants and sliced application have since relieved, would explain it. Load balancing was
a wrong guess: it does run only under skewed load, but never while a node is down. 5 x 40 was not repeated, because 5 x 9 was not clean.

## With weights and two-way connections

Machines are as above, in three zones, and one node of each site is down. Clients have 4 cores and pre-touched heaps of a fixed size. Both runs used
`curie bench --workload heal --split 0 --stop-load` with a `--rate`, and no checked answer was wrong. The echo ran on the same machines, for 6 or 7 s without load.

| Nodes, records, commit | Phase | Operations/s | Write p50/p99, ms | Read | Page | Echo p99 | Visibility p50/p99, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 x 9, 1 million, `4d1725fe` | Warm-up, 40 s | 150,000 | 27/280 | 21/218 | 41/494 | 9 | 0.4/3.0 | 0 |
| | Steady, 180 s | 150,000 | 22/75 | 17/70 | 34/111 | 9 | 0.40/0.93 | 0 |
| 5 x 40, 3 million, `2fcc257d` | Warm-up, 30 s | 750,000 | 104/1,356 | 74/1,134 | 228/2,793 | 24 | 8.4/23.5 | 605,736, or 2.7% |

**5 x 9.** An operation cost 385 µs. Shards were 74% busy, the process used 1.4 cores and the whole machine 2.7. A get spent about 11 of its 17 ms inside the node.
Links were capped at 75 Mbit/s during the load and the first 13 s of the warm-up, and uncapped afterward. The heal of 1 million keys took 26 s, and was written back after 30 s.
Weights moved leaderships throughout it, 386 were lost, and most slow shards were in the down node's zone. The final comparison was stopped unfinished after 41 s.
The same data per node takes 8 s on an idle site, so the nodes' hashing probably yielded to the clients' final reads. Those now run afterward.

**5 x 40 has no steady phase, split or heal.** Starting the machines took 9 of the 13 minutes for which they were available, and the steady phase's first minute was not retrieved.
The bulk load ran at 173,000 records a second, or 119,000 until all sites had them; replication fell at most 8 s behind.

The warm-up starts at the full rate on JVMs that have served only bulks, so it measures a cold start:

| Seconds of load | 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | 24 to 30 |
| --- | --- | --- | --- | --- | --- |
| `overloaded` replies a second, before retries | 237,000 | 109,000 | 24,000 | 3,600 | 2,100 |
| Epochs a second at the median node | 1.0 | 1.2 | 2.7 | 3.3 | 4.0 |
| Lag at the end, s: median node, worst | 6, 6 | 12, 12 | 18, 18 | 21, 23 | 22, 26 |
| Busy share of the median node's shards | 92% | 88% | 85% | 86% | 87% |

The lag fell to 2 s within 12 s of the load's end. Whether it would have fallen under load is unknown. Shards were busier than at 5 x 9, with 26,000 packets a second
per node against 19,000. Of the failures, 482 had an unknown outcome and the rest were `overloaded`.

### Scrapes deposed the coordinators

The 5 x 40 run had 62 coordinator changes in 77 s. 57 of them came in six bursts, in all sites within a second, and mostly without load: at the starts and ends of phases.
There each of the 40 processes reads `/metrics` of every node, for its CPU time. Each scrape asks the coordinator for the status, so it gets 1,560 requests at once, while its own node
renders 40 scrapes in parallel. Smaller runs had at most 320. The run of 0.1.0 also had 40 clients, so this probably explains its 70 changes; overloaded control members were a wrong guess.

Five bursts of 1,560 scrapes of nine nodes on one busy machine reproduced it. One run each:

| Scrapes | Coordinator changes |
| --- | --- |
| Each requests a status, all in parallel | 11 |
| Share a status for 1 s | 4 |
| Share it, and run one at a time | 0 |

The 5 x 9 run had three changes, all deliberate: any reduced [weight](load-balance.md) moved the role. Now only a weight below 25% does.

### The clients stalled

In the [comparison of connections](peer-transport.md#sharing-connections-inside-a-site), all eight clients dropped to half their rate for about 40 s while their CPU use fell, and later stalled singly for seconds.
That phase had a p99 of 20 s and 2,919 timeouts. Their heaps could grow from 5 to 12 GiB, as in the second row of the earlier table. Runs with fixed, pre-touched heaps had no such stall, so these
machines' slow first touch of memory remains the likely cause.

The timeouts that were logged all named the leader of the hottest key. The Java client sent up to 1,024 calls per iteration but read only 64 KiB of each socket, which by arithmetic is less than
that node's responses. It now reads up to 2 MiB. That change was not measured by itself.

## Cost by site size

`RegistryMixBenchmark NODES RATE` simulates the registry mix on a site with one shard and 13 leaderships per node, as 80 shards have with 1,024 partitions.
Each row is one window of 2 s. Figures are per request, and messages are counted before the transport batches them.

| Nodes | Requests/s per node | Messages | Of these, Raft, barriers and streams | Calls for pages | Allocated KB | CPU, µs | Busiest receiver over the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1,875 | 3.4 | 3.4 | 0 | 63 | 260 | 1.00 |
| 9 | 1,875 | 4.3 | 3.5 | 0.18 | 73 | 282 | 1.03 |
| 40 | 1,875 | 8.1 | 6.2 | 0.68 | 80 | 528 | 1.18 |
| 9 | 500 | 5.5 | 4.5 | 0.20 | 102 | 359 | 1.05 |
| 40 | 500 | 11.2 | 8.6 | 0.76 | 104 | 555 | 1.18 |
| 100 | 500 | 18.6 | 13.9 | 1.70 | 131 | 700 | 1.26 |

100 nodes need a heap of 6.5 GB, and at 1,875 requests/s gave no result in 15 minutes. The CPU time includes the second site and the simulator, and all nodes share one core's caches,
so it overstates the growth. Allocation understates it, since it omits the sockets. **These runs do not show that throughput per core stays within 20%.**

The coordinator's reports stay at 0.01 per request, because [epochs](../docs/epochs.md#length) now get longer with the shard count. What grows are the calls of pages for small postcodes, and the four barrier messages that each causes.
That was not removed:

| Option | Verdict |
| --- | --- |
| Cache a term's page at one shard, and validate it in shared rounds | Not built. At the target load, the postcode of rank 10,000 gets an estimated 0.2 pages and 0.7 changes a second in a site, so few pages would hit. |
| One barrier round in flight per peer | Not built. With a round trip of 2 ms it would save most barrier messages, but there the flush pacer already merges their packets. |
| Skip the barrier of a shard without hits | Not built. At 30 million records, most shards have a hit. |
| Postings by term | [Built earlier, and rejected](page-fan-out.md) for its effect on outages. |

## Runs of 0.3.0

All machines are virtual. Their traffic passes through tunnels that use their own cores, and their processors differ by up to a factor of 2.

### Power losses on 5 x 3

Question: does every promise hold when machines lose their unsynced writes, with the shared log and the value files? The same machines
show how much disk a node can use, and how fast a core loads records, which together size the run with 400 million records.

**The first attempt failed, and found a bug in the installed program.** Every node halted with `NoClassDefFoundError` at the first write to a
name index. The server's manifest named commons-codec 1.23.0, while the command line's build, which fills `lib/`, had resolved 1.19.0 through
commons-csv. `curie dev up` and all tests pass their own class path, so only `curie server` was affected. The version is now managed, and
`ServerClassPathTest` compares the two lists. The attempt cost 3.5 core-hours. Its rehearsal had been skipped, and would have shown the bug.

**The second attempt passed** (`13b456f1`; 2 cores and 1 shard per node, 80 ms, TLS). In 130 s the power failed on five single nodes, on a whole site, on
a site that was cut off, during the heal of that 2|3 split, and finally on all 15 servers at once. The checker found no violation in 543,870 operations.

A node can use 24 GB on its root disk and 8 GB on a second one. The same machines as one site of 15 nodes with 2 shards loaded these rates:

| Bulks in flight | Records | Records/s | Server CPU each, µs | Busy cores of 2 |
| --- | --- | --- | --- | --- |
| 30, on cold JVMs | 4 million | 36,000 | 433 | |
| 180 | 3 million more | 55,500 | 298 | 1.4; the slowest machine's shards were 83% busy, and the median's 56% |

Two bulks per server were too few, so the script now sends eight per shard of a site. The nodes then held 2.0 KB per replica with their logs.
Both attempts together cost 10 core-hours.

### The share of 5 x 9

Question: do 45 nodes of 4 cores carry 9/40 of the targets, and if not, which stage limits them on separate machines? That is 6.75 million records,
168,750 operations/s, twice that, and both heals over links of 225 Mbit/s. Ten clients have 6 cores each, so the cluster costs 4 core-hours a minute.

Commit `ad3c98d9`, 2 shards, 230 partitions, one run. A bare echo among a site's nodes had a p50 of 1.9 ms and a p99 of 19 ms. About six of the 45
servers lost 1.4 to 2 of their 4 cores to steal time, and two of those shared their partitions in site 1. The phases were shortened to fit the budget of 76 core-hours.

| Phase, with the last node of each site down | Operations/s | CPU each, µs | Write p50/p99, ms | Read | Page | Visibility p50/p99, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Warm-up in five steps, 72 s | 109,700 | 477 | 19/133 | 14/109 | 31/207 | 0.55/2.3 | 0 |
| The share, 75 s | 168,400 | 319 | 21/117 | 15/100 | 33/173 | 0.61/1.3 | 0 |
| Twice the share, 35 s | 320,900 | 202 | 54/503 | 34/378 | 100/1,053 | 1.8/10.7, rising | 173,799, or 1.5% |
| The share while a further node and a coordinator are killed, 45 s | 168,500 | 315 | 21/120 | 15/97 | 34/219 | 0.67/1.7 | 0 |
| The same kills after the heal, with all other nodes up, 25 s | 166,300 | 456 | 37/297 | 24/219 | 64/610 | 1.0/7.1 | 0 |

No checked answer was wrong. Only the last phase was followed by the final reads of its writes, and by the comparison of all records and indexes, which found no difference.
**The p99 misses three times the echo's, and the lag's p99 misses 1 s.**

- **The network is the largest cost.** Of the 319 µs, sockets, TLS and the event loop took 69, applying 61, Raft with its barriers 29, the clients' protocol 25, the log 24 and queries 24.
  A node received 30,000 packets a second, and the tunnel used 0.9 cores beside the process's 1.3. An operation caused 1.35 frames and 0.16 syncs.
- **At twice the share the two shard threads are the limit.** They were 87% busy at the median, while the machine used 2.6 of its 4 cores. The site with two slow machines fell
  15 s behind and refused most of the failed requests. Its healthy neighbor of those two had taken nearly all their leaderships.
- **The heal of 6.75 million keys, with writes stopped and all nodes up, converged in 122.5 s**, and was written back after 165 s. A row cost 143 µs and 3.9 KB of disk writes.
  The nodes used 3.1 to 3.7 cores, so the processors limited it and not the links. The slowest site had 90% after 90 s, and 98% after 113 s. The heal under load was not run.
- **The load was acknowledged at 104,000 records a second, but took 176 s until all sites had it.** Site 1 fell 110 s behind and needed a catch-up.
- **The comparison took 133 s.** The median node was done in about 45 s. One slow machine was still installing snapshots then, and took the rest.

### A follower that lags gets snapshots

In the load and after the heal, the slow machines spent minutes in `snapshot_install` although they had never been down. Two replicas commit a write, so nothing slowed a load for the third.
A leader retains 96 MiB per shard, about 8 s of such a load, and a snapshot costs its receiver about as much per record as the load did. Such a node therefore never recovers while the load lasts.

| Option | Verdict |
| --- | --- |
| Queue all writes while a follower lags | Not built. One slow machine would set the latency of live traffic, which the [weights](load-balance.md) are there to prevent. |
| Serve a lagging follower from entries kept on disk | Not built; see below. It does not help a follower that stays slower than the load. |
| **Delay the responses of bulks in proportion to the lag** | Chosen. A loader is a closed loop, so it slows down to the follower's pace. The delay is at most 1 s. |

In `BulkPacingTest`, one of three nodes becomes four times slower for 15 s. Without the delay it was offered 50 snapshots, at 5,850 writes a second. With it, it needed none, at 2,010 a second.
That loss of throughput is the price. Deltas from other sites are not paced in this way.

The same bound means that at the peak, an outage of more than about 25 s costs a node a whole refill. `LogSpool` already keeps entries on disk during a transfer. To avoid the refill, every replica
would spool what it compacts while a member lacks it, up to a budget of disk space, and `Replicator` would send ordinary appends from there. The follower needs no change.

### One site with 400 million records

Question: does a site load, serve, refill and verify the brief's whole data set? Three replicas take 2.3 TB, so 105 nodes of 2 cores fill 85% of their root disks.
At the 1,850 records per core-second of the first trial, the load takes 17 minutes and the whole run about 145 core-hours. The slowest machine sets the pace of a load, so
120 are started, and a loop of 8 s selects the fastest 105.

**The run reached 239 million records, and did not serve its share of the peak.** Commit `f66831c3`, 1,680 partitions, 2 shards and 3 GiB of heap on 8 GB per node,
eight clients of 4 cores, one run of 154 core-hours. The machines' scores in the selection ranged from under 5,000 to 23,400, and the slowest kept had 6,900.

| Step | Result |
| --- | --- |
| Load | 239 million records in 1,365 s, or 175,000 a second, with no failure. The rate stayed near that from the second minute on. It was stopped there to leave budget for the other steps. |
| Disk | 12.5 GB per node, or 1.83 KB per replica |
| Snapshots during the load | None, although some machines lost 0.9 of their 2 cores. This was the first use of the paced bulks; there is no run without them. |
| The mix, rising from 18,000 to 90,000 operations/s, from cold, with one node destroyed | **Collapsed.** About 9,000 a second succeeded, at a p99 of 14 s, and 1.26 million failed in 115 s. The phase at 150,000 was not started. |
| The mix at 18,000 a second, three minutes later | No failure. Write p50/p99 209/666 ms, read 91/343, page 596/3,215. An operation caused 48 messages, against 1.9 on 5 x 9. |
| Refill of the destroyed node | About 530 s for 12.5 GB. It ran at 10 MB/s during the collapse and 30 to 50 afterward, beside a `curie verify` and lighter loads. |
| `curie verify` | 115 s during the refill, and 106 s after it, with all replicas compared. No difference. |

The first client reported no wrong answer in any phase. The benchmark's final reads were skipped. By extrapolation, 400 million records take 21 GB per node, 38 minutes to load and 3 minutes to verify.

**The projection of the load was wrong by half.** The median node's shards were only 45% busy, but those of the five control members were 85% busy. They received 21,000 packets a second against 8,300,
and every bulk waits for its slowest part. A lone site starts one epoch a second and a grant lasts at most 250 ms, so most of its writes read the epoch register. But the members sent only 1,700 more frames a second
than other nodes, and the register had 3% of their profile, so that explains under half of the packets. The rest is unexplained. The coordinator changed about eight times a minute throughout; whether by elections or by reduced weights was not examined.
A site of 210 shards needs larger control members, or control members without partitions. Neither was tried.

**Pages are the likely cause of the collapse.** All shards were 85% busy with about 18,000 packets a second and hardly any disk reads, and applying took 1% of their time.

- A cover has 70 shards. Postcode pages alone, at 1,500 a second, caused 317 messages each, the idle traffic included. With one postcode per 1,000 cases, most have too few open cases to fill a page from a few shards.
- Lookups by patient ask the whole cover until the [directory](term-routing.md) is built. Every directory scans every source's index, and only as fast as lookups arrive. Those scans took 8 to 15% of two
  profiled nodes, and the phase of lookups alone was slower than that of postcode pages. No metric shows the build's progress, but by arithmetic it never ended. A step scans 8,192 postings, and follows the last after 3 ms per source. A source's 3.4 million
  postings thus take 417 steps and at least 88 s, at 1,000 lookups a second or more. The site never had that long: five polls that time out move a subscription to another source, where it starts again, and the later
  phases without failures add up to about 250 steps. So the overload that the missing directory caused also kept it from being built. On 80 shards the same arithmetic gives 12 s for 30 million records, and 154 s for 400 million.
- Requests that wait for seconds are retried, so an overloaded site completed half of what it served at 18,000 a second.
- The coordinator spent 25% of its process's time in `PlacementRisks`. Once the disks are half full, every status planned the loss of each node with a pass over all nodes per replica. It now keeps each zone's
  nodes ordered by load. For 105 nodes in three zones that takes 5 ms instead of 20, with the same result on 31 random layouts.

This set-up is a poor model of the brief's site: it has 2.6 times the nodes and shards of 40 nodes with 2 shards, on small machines, only because their disks are small. Release 0.1.0 had shown that 100 such nodes serve no more than 40, so
the miss was predictable. It does show that **throughput per core does not stay within 20% at 100 nodes**, and it leaves open whether 40 nodes serve 400 million records.

### What remains

- The directory's build should not repeat each scan for every subscriber. A source could scan once, and keep the hashes by slice until all directories have fetched them. A subscriber must then follow the term log from the time of that
  scan. Until then, a large site needs minutes of light lookups before its full load, after a bulk load or a restart of all nodes.
- Pages of small terms need fewer shards than a cover. The options are in [page-fan-out.md](page-fan-out.md).
- Two busy partitions of one leader are still separated only once that leader is slow. A shard sees the log growth of all its replicas, so it could hand its second busy partition to a follower that leads none, and
  ask for it back only when it leads none itself. Only the preferred replica may hand over, or two others could pass a partition back and forth. A draft passed its scenario, but two runs of 60 random seeds
  did not end within 5 minutes on a loaded machine, against 193 s for other seeds an hour earlier. The cause was not found, so the draft was left out.
- Replicas that fall out of the log now [replay a spool](lagging-members.md). Later analysis found [further causes of the collapse](overloaded-large-site.md), and explained the control members' packets.

The later runs of 0.3.0, up to 5 x 40, are in [five-sites-of-40.md](five-sites-of-40.md).
