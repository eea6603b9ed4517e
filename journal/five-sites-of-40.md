# Five sites of 40 nodes

**The peak of 750,000 operations/s did not hold.** The cluster served 300,000 without a failure, and healed 30 million keys in 135 s.
[Earlier runs](large-sites.md) had 5 x 9 nodes, or 5 x 40 for a few minutes.

Every figure is from one run, on shared virtual machines with 4 cores and 16 GB. Their traffic passes through tunnels that use their own cores, and their processors differ by
up to a factor of 2. Nodes had heaps of 6 GiB. Each client had 5 cores and generated 17,000 to 19,000 operations/s at the peak. Latencies are p50/p99 in milliseconds.

## The check before 5 x 40

A run of 5 x 40 costs 17 core-hours a minute and cannot be repeated, so 55 machines first answered two questions that one machine cannot. That cost 136 core-hours.
The build was `be34306c` with the change of `3dc21ade`.

### Does a site of 40 nodes carry its share, and with how many shards?

The site had 30 million records, all nodes up and no other site. It started cold, with a warm-up of 72 s. A bare echo took 2.9/26 ms. No request failed and no checked answer was wrong; the final comparison was skipped.

| Shards | Load | CPU each, µs | Write | Read | Page | Count |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 150,000/s for 50 s | 302 | 40/174 | 22/115 | 60/474 | 34/788 |
| 3 | The same | 380 | 55/202 | 32/152 | 85/281 | 55/310 |
| 2 | 300,000/s for 30 s | 183 | 77/591 | 40/337 | 117/1,407 | 147/1,194 |
| 3 | The same | 224 | 99/438 | 52/362 | 140/595 | 97/571 |
| 2 | 210,000/s with 90,000 writes, for 40 s | 254 | 52/496 | 29/452 | 73/626 | 45/626 |
| 3 | The same | 287 | 72/751 | 42/722 | 115/790 | 90/798 |

Two shards loaded 157,000 records a second, and three 206,000. Three were chosen for that headroom, and for the pages' tail. They cost 26% more CPU and 40% more messages per operation,
so **that choice may have been wrong**: 5 x 40 was then limited by the pages' calls, and was not run with two.

### Does 5 x 9 meet its share of the targets?

It had 3 shards, 6.75 million records, one node down per site, 80 ms and links of 225 Mbit/s. The comparison was skipped.

| Phase | Operations/s | CPU each, µs | Write | Read | Page | Visibility, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The share, 60 s | 168,100 | 375 | 36/214 | 24/182 | 55/340 | 0.68/1.9 | 0 |
| Twice the share, 25 s | 328,400 | 229 | 70/831 | 45/460 | 137/1,159 | 1.7/9.6 | 24,458, or 0.3% |

That is no better than [the run with 2 shards](large-sites.md#the-share-of-5-x-9) on other machines, so it shows no gain from paced frames or query turns. Its echo, with a p99 of 173 ms, ran while the previous data was being deleted, and is not used.

The heal under load was followed for only 65 s. Two sites then had 16% and 22%, and requests had failed in bursts. A pause of five minutes before it had let the rebuild of the down nodes begin, so it also carried that and their refill.
Its profile showed that a lagging replica read its records on the shard, which `0405677a` fixed.

**5 x 9 thus missed its shares of the p99, the lag, twice the peak and the heal under load.** 5 x 40 was run anyway, because neither set-up had failed a request at the peak.

## The run

The questions were whether the peak holds for 10 minutes through failures, how long both heals take, and what twice the peak does. The run cost 846 core-hours.

It had 30 million records, 1,024 partitions, 3 shards, TLS, 80 ms, 1 Gbit/s per link and 40 clients. Each site started with 43 machines, and dropped the three with the most steal time in a loop of 6 s.
That helped little: later, 21 of 193 servers lost more than one core, and 12 more than 1.5. A bare echo took 3.4/64 ms. No checked answer was wrong in any phase.

### The load

It was acknowledged after 182 s, but took 307 s until all sites had it. Two sites fell 200 s behind and needed catch-ups, whose links were uncapped for the last seconds.
Nothing slows a bulk load for another site. Node 23 of site 4 fell out of its leaders' logs, and was still recovering 15 minutes later.

### The first attempt at the peak

The build was `0405677a`. Node 39 was down in four sites, and the recovering node 23 in site 4.

| Phase | Result |
| --- | --- |
| Warm-up to 750,000/s in five steps of 13 s | Nodes began to refuse requests at 450,000/s, and four sites then collapsed. 9.2 million requests failed, or 24%. Site 4 reached its share without a failure. |
| 750,000/s at once, stopped after 75 s | About 500,000/s succeeded, and a third failed. Site 4 failed none in the first 25 s, and then collapsed too. |

- **The overload began at the hottest key.** Its replicas were nodes 37 and 38, which also took the down node's leaderships. Node 37 received up to 9,000 gets a second, against about 2,000 elsewhere.
- **Slow calls multiplied messages.** Each had its own heartbeat, so single nodes sent up to 730,000 messages a second, against 22,000 in the lone site.
- **Lookups scattered.** A route should name 2 or 3 partitions. It named 700 to 990 at the start of the ramp, because the term directories were not built, and 100 to 980 once their polls were slow.
- Epochs fell to 0.1 to 0.3 a second, and the lag rose by a second per second. All sites had caught up 50 s after the warm-up's load ended.

`3eddb5f7` and `5dd71310` remove the second cause and the third's feedback; see [overloaded-large-site.md](overloaded-large-site.md).

### The heal with writes stopped

All nodes were up, on the same build. Both sides of a 2|3 split changed all 30 million keys, in 149 s and with no failure.

| Figure | Target | Measured |
| --- | --- | --- |
| From the links' restoration until all sites held and indexed everything | 120 s | **135 s** |
| Until all rows were written back | | 231 s |
| CPU and disk writes per row | | 152 µs, 3.0 KB |
| Bytes across the split | | 26 GB, or 1.2 times the compressed changes |
| Pages and counts of the checked cohort during the heal | None wrong | None of 3,228 |
| Comparison of all records and indexes | Identical | **Identical**, in 165 s |

**The slowest machines caused the miss.** The median node used 3.5 of its 4 cores for the first minute, and was nearly idle after 100 s, while the busiest shards stayed at 97% or more. A site admits a catch-up only when all
partitions have it. The links were not the limit: each of the five in use carried about 5 GB, which takes 42 s.

The comparison waited in the same way. The median node hashed for 50 s, and the last ones for over 150 s. The recovering node was stopped at that point, so its replicas were not compared.

### The second attempt

All nodes were restarted on `0405677a` with those two fixes. Node 23 stayed down in every site, which is **an easier case** than the first: it holds no replica of the hottest key. Its replicas were rebuilt before the last four rows.
The JVMs and caches were cold again. After the heal a node held about 6 GB beside 5 GB of page cache, and read 5 to 20 MB/s from its disk.

| Phase, in order | Succeeded per second | CPU each, µs | Write | Read | Page | Visibility, s | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000/s for 25 s, after 55 s at 50,000 | 144,700 | 1,914 | 55/280 | 27/236 | 114/627 | 1.3/3.7 | 0 |
| 300,000/s for 25 s | | 1,426 | 112/2,191 | 51/1,850 | 232/2,826 | 2.9/36 | 4.4%, all in site 0 |
| 450,000/s for 30 s; the run was stopped at 600,000/s | | 1,086 | 273/6,791 | 146/6,320 | 924/12,091 | 12/37 | 14% |
| 48,000 requests in flight, 80 s | 289,200 | 1,100 | 103/477 | 50/401 | 297/1,886 | 4.2/30 | 0 |
| 120,000 in flight, 120 s | 420,800 | 844 | 163/1,306 | 96/702 | 492/2,742 | 18/79, rising | 0.01% |
| **300,000/s for 180 s, with two more kills** | **297,400** | 993 | 79/377 | 39/323 | 143/876 | 1.9/8.1 | **0** |
| 450,000/s for 120 s | 383,500 | 893 | 157/2,589 | 107/2,077 | 355/6,320 | 13/94, rising | 9.3% |

The kills hit a further node of site 0 and the coordinator of site 1, which both returned after 35 s. The median node's lag stayed between 1.4 and 2.1 s in that phase.

**The final comparison had not ended after 229 s, when the machines had to be returned.** Its result and the final reads are unknown, so nothing but the checked answers shows that the kills lost no write.
The servers' samples of that time were not fetched. The median machine was at a third of its CPU and the busiest at half, which fits a few slow machines that still hashed, but does not exclude a difference.

- **The storm was gone.** No node sent more than 123,000 messages a second, and routes mostly named under 30 partitions at 300,000/s.
- **Two slow replicas of one partition stop a site.** In the second row, node 35 of site 0 lost 2.2 to 2.6 cores, and node 34 was saturated. Site 0 made 0.1 epochs a second, while the others made 2 to 3 and failed nothing.
- **At 450,000/s replication fell behind first.** The median node's busiest shard was 80% busy and the worst 100%. Epochs fell from 2.9 a second to 2.0 and then 0.9, and the lag rose by 0.8 s a second from the start.
  Site 2 failed requests after 31 s, and the four others after 69 to 82 s, when they had begun catch-ups.
- **The shards' profile is flat.** In site 2 at 450,000/s, dispatching received messages took 18%, reads after their barriers 17%, flushing 12%, expiring calls 5.5% and choosing other replicas for them 4.8%. Applying entries took 6.6%.

**A cause that was not found:** at 300,000/s a site had 60,000 operations/s and 48,000 remote writes, and its shards were 65% busy. The lone site was as busy at 150,000 operations/s.
Remote writes explain little of that, since applying them took 4.5% of a shard. A site sent about 410,000 messages a second against 870,000, but 220,000 frames against 320,000, so much of the cost does not fall with the rate.
The data after the heal, the disk reads and the busier hosts also differ, and no run separates them.

### Throughput per core

These count the servers' process time, with 3 shards. **The target of 20% from 9 to 40 nodes is missed.**

| Set-up | At a rate without failures | At the highest rate that was run | Messages and frames per operation, at the first |
| --- | --- | --- | --- |
| 5 x 9 | 2,670/s, at 3,750 per node | 4,370/s | About 1.7 and 0.9 |
| 5 x 40 | 1,010/s, at 1,500 per node | 1,180/s | 6.9 and 3.7 |
| 1 x 40, with no remote writes | 2,630/s, at 3,750 per node | 4,470/s | 5.8 and 2.1 |

A lighter load batches less, so the first column overstates the gap. In the second, 5 x 40 also paid for catch-ups.

### Not run

The heal at the peak and 1.5 million operations/s need a peak that holds. 750,000/s was not tried on warm nodes with the fixes, and `a46b7376` came after the run.
400 million records remain [an extrapolation from 239 million](large-sites.md#one-site-with-400-million-records).

### Wrong turns

- The warm-up skipped the minute of light lookups that builds the directories, because the lone site had not needed it.
- The check's one site had no node down and no remote writes, and 5 x 9 has a quarter of the hottest key's traffic. So neither could show the first collapse. Two sites of 40 might have, for 40% of the cost.
- Restarting all nodes for the fixes made the second attempt cold, and the heal before it had changed the data. It is therefore no clean measure of those fixes.
- Starting and selecting the machines took 6 minutes, and two clients failed because they started before the sites were ready.

## Power losses on 5 x 3

Question: do the promises still hold through power losses, now that there are atomic batches, history, snapshots and the spool of lagging members?

They did, on `00069d05` with 2 cores and 1 shard per node, 80 ms and TLS. In 180 s the power failed on three single nodes, on a whole site, on a site during a 2|3 split,
on another during that split's heal, and finally on all 15 servers at once. `curie check` found no violation in 582,097 operations. With external faults it makes no assertion about availability. The run cost 4 core-hours.

## What remains

1. Let an epoch proceed without its slowest partition, or move replicas, and not only leaders, off a slow machine. Today such machines set the lag, the heal's time and the comparison's.
2. Keep a lag from ending in a catch-up while a site is overloaded, since that adds load in every site.
3. Serve a hot key's reads from more than its leader, and call fewer shards for [a small term's page](page-fan-out.md).
4. Repeat the peak with 2 shards, warm, on machines without steal time.
