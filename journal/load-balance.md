# Moving load away from slow and cold nodes

## Problem

A node that answers slowly kept its leaderships, its share of the queries and its clients. On 5 x 9 machines, one that was short of CPU caused
[31 s of replication lag](large-sites.md). A restarted or resumed node got queries at once, and each waited up to 1.2 s for a barrier before it tried
another replica. The [first balancer](#the-first-design-exchanging-partitions-by-request-rate) counted requests, so it saw neither.

## Design

One measurement and one number per shard:

- **Delay** (`DelayProbe`). A probe starts when a 50 ms tick is due. It ends when the thread has run the tick, the log has synced what it held, and
  the replicas have applied what was committed. Reports carry the median of 250 ms. It needs no requests, and no part depends on another node.
- **Weight** (`WeightController`), from 0 to 100%, which the coordinator announces. A shard leads that part of the partitions that prefer it, and is chosen
  for that part of its reads. Below 100% register reads avoid it, and below 10% it gives up the coordinator's role. At 0 it sets no pace for background entries.
  That threshold was 25%, but the first reduction for a second of 22 ms syncs ends between 18% and 44%. A briefly slow coordinator lost its role in 5 of 24 seeds, and now does in none.
- **Clients** need no new field: the Java client sends requests without a key to the leader of a random partition. `/readyz` fails at 0 if the shard is slow.

| State | Weight |
| --- | --- |
| No report for 1.25 s, or a new node | 0 |
| Delay within the **limit**: 3 times the median of its peers, and at least 5 ms | Rises by 12 points a second; from 0 only once no leader lists it as lagging |
| Between one and two limits | Stays |
| Above two limits for 1 s | Is multiplied by limit / delay, if a majority of the shards keeps 100% |

After a fall, the weight waits for 1 s of normal delays. Each relapse doubles that, up to 256 s.

## Options

| Option | Verdict |
| --- | --- |
| Request latency as the signal | Not built. A shard without load has none, and a follower's barrier measures its leader. |
| Time per applied entry | Not built. It is independent of the load, but misses a slow disk, a backlog, and a thread that waits to be scheduled. |
| A limit relative to the site's median | Not built. The three replicas of a hot partition would all be slow, with nowhere to move it. |
| Slow or not, instead of a weight | Not built. A JVM compiles its request paths only by serving requests, so "warm before it serves" needs a ramp. |
| One limit: 4 times the peers, at least 5 ms | Built first. Two machines on busier hosts had 4 to 15 ms against 1 to 2, and their weights moved every few seconds. Hence the band in between. |
| Requests without a key in proportion to the leaderships | Built first. After a failover one node led 40 of 128 partitions, and would take 31% of the queries too. Now no node gets more than an even share. |

Faults of the first version:

- A drained coordinator gave its role away, and a successor with a reduced weight gave it back: 820 terms in 140 s. Nothing is now shed to a leaving voter.
- An added node started at 100%, on a cold JVM.
- Any reduction moved the coordinator's role, once for a delay of 15 ms. On 5 x 9 machines that happened three times in 220 s of load.
- A follower that stores its log on time but cannot apply it still set the pace of a catch-up: 25.5 s in the simulator, against 17.8 s now and 12.0 s without a slow node.

## Measurements

The setup is that of [failover](failover.md#waiting-for-the-election): five machines at 27,000 requests a second, 70% of their capacity. A CPU quota of 4 ms in 20 leaves
the process a tenth of its two cores. Cells are the p99 of all requests in ms, in windows of 2 s by their intended start. Without a fault it is mostly 45 to 100. One run of each build.

| Event | Before (`19aaace8`) | With weights (`d0473bd7`) |
| --- | --- | --- |
| A node's CPU at a tenth | 7,043, then 3,802 to 6,243 for all 20 s | 1,213, then 48 to 89 |
| The coordinator's | 4,893, then 1,042 to 3,255 | 2,283, 439, then 41 to 50 |
| Worst window after a pause of 5 s ends | 711, 833, 1,166 | 106, 100, 74 |
| Worst window in the 45 s after a restart | 2,089, 2,845 | 157, 247 |
| Failed requests in the run | 44,817, all `overloaded` | 0 |

A restarted node got its first leadership after 20 s and its last after 32 to 36 s, against 20 to 28 s before. Most of the first 20 s are its start and its replay.

**Slow disk** (`d85646b2`, one trial). A cap of 130 operations a second, a tenth of what the node used, raised its delay to 40 to 100 ms. It led nothing 4 s later. The p99 of queries was 203 and 146 ms in the first
two windows and then 64 to 117, against 76 to 100 before. The old build was not measured; two followers can commit without their leader's disk.

**Cold start**, in a closed loop of 1,000 that serves 39,000 a second when warm:

- While one node was killed and restarted, no 3 s fell below 31,400 (80%). 20 s after its start the site served 36,300 (93%).
- After all five were killed and restarted, the site served again after 9 s. It reached about 27,000 (69%) 20 s after the start, and 80% after 25 s. No node is warmer than another then, so
  weights cannot help. Two nodes that started late had no leaderships for some seconds, which probably cost a little.

**Saturation.** In that closed loop the slowest machine's weight moved between 20% and 100%, falling every 25 to 45 s. Throughput was 34,600 to 39,500 a second in seven runs with
weights, and 37,800 and 38,000 without. So weights show no gain as a balancer of load, and their cost is within the noise.
With 80,000 a second offered for 25 s, the site served 42,700, and all weights were 100% in each of the last 10 s.

`SlowNodeTest` has these scenarios on the simulator's cost model. Without weights, its slow node causes 6.7 s of replication lag within 10 s (now 0.15 s), and its restart a p99 of 1,370 ms (now under 43).
Its first cost model charged 90 µs for each message. A slow node then never recovered, because the model does not merge a backlog of batches into fewer reads.

## Busy partitions

A reduced weight used to shed partitions in the order of their ids. That could move the hottest key's partition, and the overload with it, or keep two busy partitions together.
`BusyPartitions` now finds those whose log grows at least four times as fast as the shard's median. The busiest is shed last, and the other busy ones first.

Log growth is known on every replica, so the order does not change when a leadership moves, and it needs no report. It misses a partition that is busy only with reads.
A shard that is not slow keeps all its partitions, since moving them would gain nothing. `SlowNodeTest` shows the separation; its effect on throughput was not measured.

## What remains

- Each relapse of a node that is slow only under load costs about a second of slow requests.
- Writes to one partition cannot be spread. A slow network counts since [replication-lag.md](replication-lag.md).
- A new coordinator inherits the weights, but not the waiting times.

## The first design: exchanging partitions by request rate

It was deleted, since it never showed a gain on a real cluster; `19aaace8` has its code.

Placement gave every node the same number of replicas and leaders. With skewed keys that is not the same
load: under Zipf 0.6 over 8 partitions a node, the busiest leader had 1.3 to 3.4 times the mean rate.

### Options

| Option | Verdict |
| --- | --- |
| Move a hot leader to a cooler follower | Not built. It changes the leader counts, so the count-based pass would move one back. |
| Replace counts by one weighted cost | Not built. Rates are lost at each coordinator failover, so the layout would change with each. |
| **Exchange a hot partition for a cold one** | Both counts stay as they are, so the two passes cannot disturb each other. |

A node shares partitions with few others, so exchanging only leaderships cannot take load out of its group of
three. If no such exchange helps, the two leaders exchange their replicas. That costs two snapshots and adds peers.

### Why it does not oscillate

History is kept per partition, not per node. After an exchange the nodes' rates are recomputed from the same three
windows, so there is no stale measurement to wait out and no cooldown timer. An exchange must lower the higher
of the two rates in every window. Hence it lowers the sum of the squared rates in each, and its reverse is possible
only when all three windows have been replaced. The same rule leaves a single hot partition alone: moving it
would only move the peak.

### Results

From the model in `PlacementTest`: 30 seeds, 4 to 39 nodes, 10% noise in each window, 60 rounds. Rates are relative to
the mean node. Five of the seeds:

| Nodes | Busiest node before | After | Hottest partition alone | Rounds with a change | Replicas moved |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.51 | 1.17 | 0.49 | 1 | 0 |
| 9 | 1.65 | 1.24 | 0.76 | 2 | 0 |
| 20 | 2.01 | 1.65 | 1.17 | 2 | 0 |
| 37 | 3.36 | 2.09 | 1.65 | 6 | 6 |
| 39 | 2.38 | 2.18 | 1.70 | 5 | 10 |

No seed changed the layout in more than 7 rounds, or returned to an earlier one. The price of equal counts is visible:
the leader of the hottest partition still leads seven others. The thresholds are not tuned, and the effect on a real
cluster's throughput is not measured.

### Rules

Each leader reports its writes and single-key reads per second, and the coordinator averages them over
20 s windows. A node is **overloaded** if, in each of the last three windows, the partitions that prefer it
had more than 1.25 times the mean node's rate, and more than 100 requests a second.

Once per window, an overloaded node exchanges one partition that it leads for a less busy one. The exchange
must lower the higher of the two nodes' rates by 5% of the mean in all three windows. If possible the nodes trade
only leaderships, and otherwise the replicas too. Replica counts and leader counts stay the same.

Exchanges wait while a node is down, a replica is moving, or the site holds a pin.

Leadership returns to the preferred replica once that has caught up and applied its log, except while the site is the source of a catch-up.
