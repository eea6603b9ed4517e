# Reads that do not wait for a slow node

## Problem

A follower's [barrier](read-barriers.md) needs its leader, and every node leads something. So while one node pauses, each get at its followers waits, and so does every [bundle](query-bundles.md) of queries, because a bundle needs all partitions.
On 40 virtual machines a bundle waited 66 ms for its slowest call, against a mean of 29.

## Options

The figures are from a cost model of 40 nodes on `ebdf0299`, in which one node stalls for 30 ms in each 100.

| Option | Page p99, ms | Verdict |
| --- | --- | --- |
| Calls per query | 57 | |
| Bundles with hedged calls | 53 | Not enough. The other replica's barrier needs the same leader. |
| **Bundles, hedged calls and suffix reads** | 31 | Chosen. The quiet p99 is 21. |
| Leases at followers | | Rejected: a clock would decide an answer. |
| The two followers commit their common entries themselves | | Not built. It would be exact for queries too, but paced appends often leave their logs unequal, so it needs appends between followers and a change of the Raft core. |

## Suffix reads

The idea is that of Paxos Quorum Reads. Two followers are a majority, so every committed entry is in one of their logs. When a leader's round has been unanswered for two round trips and at least 2 ms, a follower sends its applied index to the other follower.
That one returns all its later entries, up to 256 KiB. A get may then use the applied state if no entry of either suffix names its key. It has no epoch grant, so a staged change of its key still needs the register.
The leader's barrier keeps running, and the first outcome counts. One timer per shard notices late peers, and only while such a read waits.

A query of a large site goes on too, and treats the named keys like those with a pending remote change: a hit among them is read behind a barrier of its own. It may miss a key that a suffix entry adds, which the guarantee of one second allows.
Ruling that out by the fields of each write was considered. By arithmetic, a pausing leader would then have a blocking write in some partition in about four of five pauses.

A model with two groups on four nodes, elections, membership changes, lost disks and admissions found no violation of these rules in 30,000 schedules. Each has a mutation, whose name starts with `suffix-`.

| Rule | Otherwise | Mutation |
| --- | --- | --- |
| The request leaves after the read began. | A write fits in between. | `follows-read` |
| The reader's own suffix counts too. | It and the leader have committed without the peer. | `has-own-entries` |
| The peer lists from the reader's applied index, also what it does not know to be committed. | The leader acknowledges before it tells anyone. | `starts-at-reader`, `has-uncommitted-entries` |
| A recovering or unconfirmed replica takes no part. | It may have lost the entry. | `needs-intact-log` |
| Nor does one that has not heard every voter since its start. | Only the late leader may know that its disk was rolled back. The model lacked this case. | `needs-checked-disk` |
| A change of members in either suffix refuses the read. | Another majority commits without these two. | `refuses-membership` |
| A staged delta names its key, and a command whose keys are unknown names all. | An epoch may have admitted the delta; a batch or a catch-up changes other keys. | `names-staged-keys`, `command-names-all-keys` |
| A hit that a suffix names is uncertain until the replica has applied that far, even across a state transfer. | A key is returned after its removal. | `keys-are-pending` |
| A query may miss additions only in a large site, without a version, and if the replica has applied a confirmation from the last 0.5 s. | It is staler than promised. This clock bounds only what is missed. | `query-needs-large-site`, `query-needs-confirmation` |

A query also refuses a suffix with staged deltas unless its replica has reached the query's epoch, since the answer's `as_of` would otherwise claim deltas that it lacks.

## Hedged calls

Once three quarters of a bundle's calls have ended, the others get as long again, and then also go to other replicas. Half as long hedged 7% of the calls of a healthy site of 24 processes. A gateway hedges at most a tenth of its calls, and none while it is congested.
No fixed delay is involved, because an earlier version of the model overloaded itself with one. A hedge counts only as a whole, and only if the first call has delivered nothing (`hedge-counts-once`).

Gets that a client or a gateway sends to the pausing node itself are not hedged.

## Results

`PausedLeaderBenchmark` sends gets to two nodes of a site while the third pauses for 30 ms in each 100. Their p99 falls from 30.8 to 6.5 ms, and is 5.2 ms without pauses in both versions.

`RegistryMixBenchmark 40 1875:PAUSES`, with 20,000 cases, pauses one of 40 nodes in the same way. Each cell has two windows of 0.5 s of simulated time.

| Bundles | Page p99, ms | Lookup p99, ms | Frames per request |
| --- | --- | --- | --- |
| Alone | 46, 42 | 45, 42 | 1.29, 1.34 |
| With suffix reads | 42, 43 | 42, 43 | 1.34, 1.34 |
| With suffix reads, and hedges after half as long again | 33, 33 | 23, 30 | 1.34, 1.34 |
| **With suffix reads, and hedges after as long again** | **34, 35** | **27, 34** | 1.28, 1.27 |
| The same without pauses, in one window | 29 | 21 | 1.25 |

Suffix reads alone gain nothing for queries, because a third of the bundles call the pausing node itself. Neither mechanism has run on separate machines. Where all nodes are equally noisy, a hedge starts too late to help the median.
