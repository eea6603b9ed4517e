# Components that are slow but not dead

## Problem

A stress test of ebdf0299 on real processes found no wrong answer. But it showed that a cut link or a dead node was handled well, and a slow one badly, mostly while the status said `healthy`.

| Fault | Effect at ebdf0299 |
| --- | --- |
| One link of three sites has half the bandwidth that it needs | Both its sites fell 28 s behind the third in 40 s. With that link cut, the lag was 0.8 s. |
| Two nodes of the same partitions have syncs of 1 s | The site started no epoch for 20 s, in two of three runs. One such node did no harm. |
| The source of a catch-up is unreachable for 2.5 s | Two sites that were never separated showed none of each other's writes until the catch-up ended, in 4 of 10 attempts. |
| One node's links have 50 ms of delay | Every query took over 100 ms, and the node kept its full weight. |
| A bulk load at full speed | The other sites fell up to 200 s behind. |

## A slow link

A receiver always preferred the origin's link while it was up. Every third site's epochs depend on the late ones, so one slow link delayed all origins.

`SlowSourceDetector` now compares each stream with the seals that the other sites' statuses list, which needs no new message. A partition leaves its source if it still lacks an epoch that another site had 500 ms earlier,
unless it drains a backlog at 1.5 times the origin's rate, or waits for its own log. It returns after a random time that doubles with each relapse, so the slow link keeps as many partitions as it can carry.

- A change repeats the deltas in flight. If all links are slow, as when a site's own uplink is, changes would only add load. So a stream with a backlog is observed for 5 s, and twice as long after each change that has not helped.
- An epoch is admitted once all partitions have compared it with one site. While some partitions use a relay, only the origin can be that site, so both ends of its link then send their statuses at once.

In the scenario *link*, with five sites, the p99 of the visibility is 1.2 s.

## Two slow disks

**Wrong guess:** that elections time out and start again. Their timeouts already backed off. The leadership *transfer* did not: it waits for the commit of the leader's last entry, which needs one of the slow disks.
After 1 s it gave up and appended an entry, whose commit the next attempt awaited in vain. The partition took no write and released no epoch meanwhile.
A transfer now waits up to 8 s longer while only that commit is missing. In the scenario *sync*, the lag rose by a second each second; now it is 10 s at the onset, and then 3 to 5 s.

**The wrong guess was half right.** On real processes, an evacuation then left one partition without a leader for 35 to 40 s, in three runs of three. The simulator had not shown it.
During a move the group has four voters, two fast and two slow. A vote of a slow one took up to 4 s, but the fast voter that had voted at once timed out after 0.4 s, since only a candidate's timeout backs off. The two fast ones then ended each other's elections in turn.

- A candidate now repeats its request on every tick to those who have granted it, which restarts their timeouts, for up to 8 s. Groups of three are unaffected. Answering only a voter's pre-vote that way left a race of one round trip.
- The preferred replica gets the leadership only after the move has removed its fourth voter, when the election needs no slow vote.

## An outage during a heal

[Connected sites](catch-up-rounds.md) admit a lagging origin's stream only as far as each of them has staged it. Whether an origin lagged was judged by the live updates alone.
So when the source fell silent, the limit ended, and one site admitted an epoch that had been in flight to it at the first cut. Its later writes depended on that epoch, which the other site could get only with its catch-up.
The last update now counts however old it is. `SlowPathTest` replays the queued deltas, so it needs no race.

## A slow network

A shard's delay now includes half of the round trip to its nearest peer, from the pings that the relays already send every 2 s. The median over the peers was rejected: with three nodes, a healthy one has one slow and one prompt peer.
The first version took each peer's last two pings. Two peers that paused together then made the third node look slow, and it gave up the coordination. So the least round trip of 2.5 to 5 s counts,
and one more peer is pinged in each tick while that exceeds 20 ms.

## Two slow CPUs

In the scenario *two*, the slow nodes never lost any weight, with delays of 40 to 140 ms against 2 ms elsewhere. They are half of each other's peers, and up to 20 ms of such a peer's delay counted as normal, so the limit was 60 ms.
That allowance is now at most the site's median delay, which changes nothing in a site of three nodes. Over 100 s, the median visibility fell from 1.23 to 0.43 s, its p99 from 3.35 to 1.97 s, and the writes' p99 from 674 to 185 ms.

## A hot partition

On a site of 40 machines, the hottest partition's leadership moved 61 times in 20 minutes, because each new leader became the slow shard. Its replicas now remember for 5 minutes which of them has led it slowly, and do not move it there.
So it tries each replica once, which finds a fast one if there is any. In `HotPartitionTest` the moves in 50 s fell from 9 to at most 2. Its last leader gives all other leaderships away, which makes room for it.

**A regression.** Once two slow replicas no longer excused each other, the hot partition left its slow leader, often for the other slow replica, which it then overloaded. In a small *hot* run of 10 s, up to 5.5% of the writes failed.
It now goes to the follower that is mostly the first to acknowledge, and no write failed in six seeds. The highest match index, and the latest acknowledgment alone, each chose the slow follower in two seeds of three.

A minimum tenure was rejected, because it would also keep the partition on a machine that is really slow.

## Evacuation

Moving leaderships does not help a partition with two slow replicas. So a node whose shards have all been slow and without weight for 60 s is [drained for a while](../docs/membership.md#slow-nodes).

| Option | Verdict |
| --- | --- |
| Treat the node as dead, in the coordinator's memory | Rejected. A new coordinator would refill it, and an operator could not stop it. |
| A drain, marked in the layout | Chosen. The moves, the status and the commands of drains apply unchanged. |
| Evacuate for one slow shard | Rejected. That shard more likely has a hot partition, which would slow its next node too. |

An automatic move must not lower the tolerance of faults. So a node stays if its zone has no other, or the others' disks have no room, and returns early if a dead node's rebuild needs it.

## Bulk loads

No server may delay a write for another site, so the loader paces itself by `outbound_lag_ms`. A pause ends when that lag is under 2 s, or when the load's own writes are admitted.
Without the second rule, a steady lag of 3 s from the clinics' writes would stop a load for good. The clients pace only on request, because a clinic's small bulk must never wait for another site.

In the scenario *bulk*, the other site admits about a quarter of what the load writes. The visibility's p99 is 25 s without the pacer, and 7.4 s with it, which misses the target of 6 s: the first pause comes when 3 s of writes are already on their way.
A limit of 1.5 s gave 5.4 to 6.6 s in three seeds. It was not taken, because a healthy load on slow nodes has about that lag.

On processes, `curie import` wrote 2,800 rows a second into a site of one core. With the other site at 30% of a core, the lag stayed near 1 s. At 8%, the import slowed to 300 rows a second, and the lag swung between 5 and 15 s. No catch-up started.
