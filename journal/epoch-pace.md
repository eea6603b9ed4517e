# The length of grants

## Problem

Between a shard's release and the next announcement, a write has to ask the [register](epoch-grants.md). On a site of 40 machines at ebdf0299, 73% of the writes did, and waited about 95 ms for it.
The rule of that release made it worse: it shortened the grant to 100 ms exactly when a change of epoch was slow, to save visibility. Fixed grants of 500 ms cut the share to 26% there.

But 100 healthy simulated nodes needed the opposite. Their p99 of the visibility was 0.64 s, and reached 0.49 s only with grants of 100 ms and releases that wait for no report interval.

## Options

All rows are `ReplicationLagBenchmark` with seed 1. *busy* has 12 equally loaded nodes a site, and *nodes100* has 100 nearly idle ones.

| Rule | Scenario | Writes without a grant | Visibility p99, s | Write p50/p99, ms | Utilization |
| --- | --- | --- | --- | --- | --- |
| That of 0.3.1 | busy | 54% | 0.91 | 45/135 | 86% |
| Five times the change | busy | 18% | 1.59 | 22/106 | 69% |
| Five times the change | nodes100 | 19% | 0.88 | 6/51 | 6% |
| The factor follows the shards' delay | nodes100 | 34% | 0.47 | 6/43 | 7% |

**Wrong guess:** that the time of a change alone can choose the grant. On 100 idle nodes a change takes about 60 ms, probably because the coordinator writes 200 announcements and reads 200 reports.
The register answers quickly there, so a long grant only costs visibility. The factor therefore follows the median shard's delay, which the coordinator already has for the weights.

Longer grants also save a fifth of a busy site's CPU in this model, since each epoch has fixed costs. The price is a visibility above 1 s, on a site whose latency is already far beyond its limit.

## One grant per shard

Most of a change's time is the wait for the slowest release, during which all prompt shards have already given up their grants. A release is safe at any time, and the announcement has always carried the duration.
So the coordinator sends each shard its own: the time at which all releases should arrive, less the median of that shard's last five delays. The slowest shard keeps the shortest grant, so the epoch is hardly longer than before.
This needs no new message, and works with shards of 0.3.1.

In *disk*, whose median shard is prompt, this rule alone acts. The writes without a grant fell from 73% to 19%, and their median from 12 to 6 ms, at 2.5 instead of 2.7 epochs a second.
In *hot*, both rules together took that share from 80% to 43%, the writes' p99 from 1,858 to 452 ms, and the failed writes from 178 to 0. Half of its writes go to the slowest partition, which gains least.

An experiment on ebdf0299 let an epoch list partitions that get no grant, so that the next one need not wait for them. It raised the epochs of *disk* from 2.5 to 7.8 a second, and lowered the p99 of the visibility by 9% to 27%.
But it needs a new component of `Epoch` and seven more rules of safety, and more epochs cost saturated shards more: in *hot*, the failed writes rose from 81 to 493. It was not built.

## Reports

A shard sends a release at once, and holds other progress for its next release. Before, the report interval could delay a release by 100 ms in a large site. That replaced the special case for releases that a batch had withheld.
A heartbeat no longer waits for the end of a grant, which may now last half of the coordinator's timeout.

## Load of the control members

The register's requests are 1,300 a second on 40 idle nodes, and 2,600 on 100, at 2,000 writes a second. At that rate most writes without a grant start a round of their own, so the load follows their share.
Under a full load, a shard's pause between two rounds grows with the site, which bounds the rounds of all shards together at about 40 per round trip. Relays that batch the rounds, announcements and reports were not built.
They would shorten the change of epoch on 100 nodes, where the busiest node is 24% busy.
