# Balancing by load

## Problem

Placement gave every node the same number of replicas and leaders. With skewed keys that is not the same
load: under Zipf 0.6 over 8 partitions a node, the busiest leader had 1.3 to 3.4 times the mean rate.

## Options

| Option | Verdict |
| --- | --- |
| Move a hot leader to a cooler follower | Not built. It changes the leader counts, so the count-based pass would move one back. |
| Replace counts by one weighted cost | Not built. Rates are lost at each coordinator failover, so the layout would change with each. |
| **Exchange a hot partition for a cold one** | Both counts stay as they are, so the two passes cannot disturb each other. |

A node shares partitions with few others, so exchanging only leaderships cannot take load out of its group of
three. If no such exchange helps, the two leaders exchange their replicas. That costs two snapshots and adds peers.

## Why it does not oscillate

History is kept per partition, not per node. After an exchange the nodes' rates are recomputed from the same three
windows, so there is no stale measurement to wait out and no cooldown timer. An exchange must lower the higher
of the two rates in every window. Hence it lowers the sum of the squared rates in each, and its reverse is possible
only when all three windows have been replaced. The same rule leaves a single hot partition alone: moving it
would only move the peak.

## Results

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

## Rules

Each leader reports its writes and single-key reads per second, and the coordinator averages them over
20 s windows. A node is **overloaded** if, in each of the last three windows, the partitions that prefer it
had more than 1.25 times the mean node's rate, and more than 100 requests a second.

Once per window, an overloaded node exchanges one partition that it leads for a less busy one. The exchange
must lower the higher of the two nodes' rates by 5% of the mean in all three windows. If possible the nodes trade
only leaderships, and otherwise the replicas too. Replica counts and leader counts stay the same.

Exchanges wait while a node is down, a replica is moving, or the site holds a pin.

Leadership returns to the preferred replica once that has caught up and applied its log, except while the site is the source of a catch-up.
