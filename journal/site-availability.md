# Announcing a site's availability

## Problem

An independent fault test of 0.2.0 killed two of a site's seven nodes. No answer was wrong, but nobody reacted: each refusal took 4.1 s, so 16 synchronous
clients fell from 340 successes a second to 3. The Java client never failed over, because any success reset its timer. Other sites showed `healthy`.
A site that returned from 240 s was `healthy` with a tenth of its records. The common cause is that only the coordinator knew the site's state.

## Design

The coordinator computes one `SiteHealth`, and sends it in its announcements and peer updates. Refusals, `/sitez`, the `Topology`, the status and the alerts all read it.
It only steers: a refusal precedes the forwarding, so a wrong verdict costs availability and never a write.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Who detects a lost majority? | The coordinator, after 1.5 s of silence. Without announcements for 1.25 s, each shard probes the nodes three times. | Each gateway's own call timeouts. An idle gateway would learn only from its first request, and a suspicion from long ago would refuse a good one. |
| How is silence timed? | In ticks | By the clock: a paused coordinator would declare every partition lost. |
| When is a site `catching_up`? | After a gap of 10 s in its own epochs, as a flag in the layout | Whenever it lags. After a split every site lags, and a load balancer would have none left. |
| When does a client believe `no_coordinator`? | When every node that it reaches says so | From one node, which may be starting or cut off |
| How does a client avoid the 3 s wait for its versions? | It sends `After(versions, GetTopology)` to the other sites from the first sign of trouble, and gives up after 500 ms. | A server that refuses at once for a silent origin. That changes `Curie-After` for everyone, and a third site may still relay. |
| When does it return? | After 10 s in which the same probe succeeded | On `ready` alone. A site that is cut off is ready, and the client would lose its own writes by choice. |
| Where is the dead-node timer kept? | In the announcements | In the control group's log. After a restart of the whole site, a new 5 minutes is the safer result anyway. |

## Results

One run each, with the setup of [the manual](../docs/outages.md#measurements). The old figures had five cores and a third site.

| | 0.2.0 | Now |
| --- | --- | --- |
| A refusal | 4.1 s | 3 to 5 ms, at most 10 |
| Successes a second of 16 HTTP clients, before and during | 340, 3 | 452, 342 |
| Java client served, two nodes down | Not in 40 s | 2.1 s |
| Java client served, site killed or suspended | 8.3 s | 2.2 s, 2.1 s |

Of the 6.1 s gained in the last row, 3 s are the shorter default delay, and 3 s the probe of versions.

## What fast refusals broke

- **The catalog's waiters relied on the slow refusal.** With partition 0 down, the read of the system table took 4 s to fail, and the control members supplied a copy meanwhile. They now have their own deadline.
- **A node was ready while it still refused.** After a heal, a read of the epoch register preceded the first announcement. `PurgeScenarioTest` found it.
- **A recovering replica counted as lost after 1.5 s.** `DiskReserveTest` then got `no_quorum` for a scan whose 4 s of retries had spanned the end of a snapshot. Such a partition now has 10 s.
- **The check of a version's tip** needs no majority, so it is exempt.
- **An optional last byte in `Topology`** would let a new client read an old server. Two tests require that every truncated message is refused, so the byte is mandatory, and servers are upgraded first.

## A coordinator that outlives its majority

With two of three nodes killed, the Java client was served after 3.5 and 3.6 s, against a target of 3 s. The survivor had been the coordinator, and repeated its unreleased epoch for the second before it stepped down.
Each repetition restarted the probes' timer. Now only a new epoch or an announced outage does. In seven simulations of a busy site, the survivor's verdict came after 1.05 to 1.95 s instead of 1.05 to 2.9 s.
One case still took 2.07 s, because an epoch in flight arrived after the failure, so a repetition now also starts the probes one tick earlier.
The first version of the test passed without the change, because an idle coordinator has nothing to repeat.

## Leads of the fault test

All were only read, not reproduced.

| Lead | Finding |
| --- | --- |
| `LeaderWrite` reports `no_quorum` after 6 s in the worker's queue | True, and it could now start a failover. It reports `overloaded`. |
| `StallDetector` closes client connections for 4,098 iterations | True, for about 5 s after a pause of over 60 s. It keeps a write in the listener's backlog from outliving its idempotency key, and clients use other nodes. Kept. |
| Small requests wait behind a large one on a connection | True. It keeps their order. Comparing partitions would need the large one decoded first. Kept. |
| A false `already runs at` | A node that restarts within 2 s, while its old connection's close is delayed by a cut, is refused until those 2 s end. Kept. |
| `TermHistory` omits a delete and recreation | True. Such a key was absent at its origin for a moment, so the promise for keys that match throughout does not cover it. Kept. |

## Measured again

These are single runs of `a46b7376`, on four cores that other work also used. The table has sites of 7 and 3 nodes, or three sites of 3, under a light load.

| Situation | Target | Measured |
| --- | --- | --- |
| Partitions lack their majority | A quick, definite refusal | `no_quorum`, with a median under 50 ms. One write of 314 got `outcome_unknown` in each of two trials. 16 synchronous clients had 287 and 390 successes a second, against 270 before. |
| A Java client of that site | Served elsewhere in 3 s | It changed the site after 2.0 s. In a trial beside a second cluster on the same cores, that took 3.2 s. |
| Its site is killed or suspended | 3 s | 2.2, 2.2 and 2.3 s. Four writes got `outcome_unknown` each time, and none was lost or doubled. |
| The other sites' status | Shows the stall | `degraded` |
| A site returns after 240 s | `catching_up` until it is current | It was, from its first answer at 5.5 s. Its count was complete at 11.6 s, and all 288,000 increments were exact. |
| A node stays dead | The progress counts down | From 30 to 0, between 303 and 324 s. None of 2,760 requests failed, nor did any after a second node's loss. |

A drain, the console and a change of the coordinator during the 5 minutes were not measured again.

**Kills, pauses and restarts under load.** The `failover` workload ran on one site of 3 nodes with TLS and one core each, at 12,000 operations/s. That is 70% of a closed loop, but the client's single core limited that loop, and
the nodes used only 1.4 to 1.9 of their 3 cores. No request failed, and no checked answer was wrong.

| Fault, trials | Longest request for a key that the node led, ms | p99 of other keys, during over before |
| --- | --- | --- |
| Pause of the coordinator, 3 | 743, 626, 762 | 4.3x, 0.6x, 0.8x |
| Kill, 4 | 282, 165, 163, 244 | 1.1x, 0.9x, 0.7x, 1.2x |

The p99 before a fault was itself 49 to 263 ms, so the ratios are weak evidence. In the 52 s after each of four restarts, the p99 of writes was 1,156, 378, 139 and 118 ms, and the longest took 1,468 ms. **A restart thus misses both targets at times.**
An operation then cost 171 to 184 µs instead of 120 to 157. The new JVM compiles and replays on its one core, but no profile was taken.

Two earlier runs were spoilt by their set-up. In one, restarted nodes inherited the client's core. In both, the client's heap had no limit and grew to 27 GB. The second also failed no request, but one pause took 1,210 ms.

**The outage of 200 s after a restart was not traced, and cannot be:** its only record is one sentence, without a log or a set-up. It did not recur in these restarts on cores that had room. The trial beside a second cluster, with 17 JVMs on four cores, did look like it:
a site served a tenth of its usual rate for 45 s, and two restarted nodes needed 25 s to start. The same trial alone was normal, so a lack of CPU is enough to cause that symptom.

## What remains

- **Other partitions' p99 in a failover** [still misses its target](#measured-again) at times, and that in a refill was not measured again. Half a second of queries runs at once after the election.
  An untried idea is to let a replica answer for its readable partitions at once, so that only the elected ones are read then.
- A site without a control majority sends nothing, so other sites cannot name its nodes to start. Its surviving shards could send their probes' results.
- `catching_up` reports the progress of the current round of a catch-up, so its percentage can fall.
- A client's write with its own idempotency key fails while its first site is stopped. Replicating idempotency records would end that.
- The playbooks have run only with local connections and a mock of `systemctl`.
