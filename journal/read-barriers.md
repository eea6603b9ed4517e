# Read barriers without leases

## Problem

Reads outnumber writes four to one and must be linearizable. An index query needs a current replica
of every partition. No clock may decide safety.

Release 0.2.0 ran Raft's ReadIndex in each group. The messages of one iteration shared a frame, but each was still created, encoded and
dispatched. With 256 partitions an operation sent 25 of them, because a query took one barrier per partition.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Leader lease | No messages | Rejected: a paused process or a drifting clock gives stale reads. |
| A log entry per batch of reads | A sync on two replicas | Rejected: reads would wait for disks, and stop when those are full. |
| ReadIndex in each group | Per group, 4 messages at a leader and 2 at a follower | Used until 0.2.0. |
| One request per peer, with a bit set of groups | 2 messages, and a row per requested group | Not built: it needs no state, but a query would still fetch every row. |
| **One request per peer, answered with the changed groups** | 2 messages, and a row per change | Used. |
| Classic follower ReadIndex | 2 round trips | Used for learners, for more than 3 voters, and while a new leader has not committed. |

## The protocol

A shard keeps a table for each peer shard (`StatusExchange`), with one status per group:

- A follower **confirms its term** to its leader, unless it is recovering or unconfirmed.
- A leader confirms its term to each voter with which it is a majority, once it knows every commit. It adds its commit index and its read tag, the epoch whose [grant](epoch-grants.md) it holds.
- Every other status confirms nothing.

Each change raises the table's version. The peer keeps a copy. A request carries a round number and the version of that copy, and the reply
lists the later changes. Both travel in the `Batch` of their iteration, after its checks for rolled-back disks and duplicate processes.

A read joins the round that has not started yet. A leader serves it once a majority of the voters, itself included, has confirmed its term in that round or a later one.
A follower serves it once its leader has, and it has applied the leader's commit index.

A query starts one round for all its partitions (`SharedRounds`). When a peer answers, the query polls the partitions that it shares with that peer, without a message or an
allocation. Only a partition that must still apply entries, or that the reply did not confirm, gets a barrier of its own. A leader needs only its faster follower.

## Why it is safe

ReadIndex needs a majority of which no member had entered a later term when the read began, and the commit index of that term's leader from after that time.
Terms only rise, so it is enough that each member was in the term at *some* time after the read began. The protocol keeps this invariant:

> If a shard has accepted round `r` from a peer, its copy equals that peer's table at some time after round `r` started.

Each rule has a mutation in `curie-simulator/mutations`, whose name starts with `status-`.

| Rule | Otherwise | Mutation |
| --- | --- | --- |
| A read uses only a round that started after it. | An isolated replica reads by an old reply. | `follows-leader-read`, `follows-follower-read` |
| The status must name the reader's own term. | A peer that answers for its other groups would vouch for one in which it has voted again, or which it has left. | `names-leader-term`, `names-follower-term` |
| A recovering or unconfirmed replica neither confirms nor reads. | It may have forgotten a later term. | `of-recovering-replica` |
| The leader's latest membership decides whether two nodes are a majority. A former member's row is still updated. | A removed voter never receives its removal. | `needs-majority` |
| A leader confirms nothing before it knows every commit. | Its commit index may precede its predecessor's. | `needs-commit-in-term` |
| Every change is published before the next reply. The flush stage runs every replica that had an event, and only then sends. | Silence would mean "unchanged" wrongly. | `lists-each-commit`, `of-destroyed-replica` |
| A reply names the last epoch that the shard has released, and tags up to it count as none. | A release changes no replica, so the copy would keep the grant. | `tag-expires` |
| Each process numbers its rounds from a random start, and accepts only its own. | A late reply to its predecessor confirms a new read. | `reply-for-former-process` |
| A table has a random id. A request for another id gets the whole table, which replaces the copy. | Versions start again at a restart. | `request-names-table`, `reply-names-table` |
| A list of changes must start at or before the copy's version, and end at or after it. | Reordered requests are answered in the other order, so a later round can bring an older table. | `reply-has-no-gap`, `reply-is-not-older` |

The responder remembers nothing about the copy, so a lost message costs only a retry after two ticks. Timers decide when to repeat or give up, never whether a read is current.

`StatusExchangeTest` checks the invariant over 100,000 random steps with loss, duplicates, reordering and restarts of both sides. It failed at once: the first
version refused only rounds above its own, and so accepted a predecessor's lower ones. No read could have joined such a round, but the bound is now checked on both sides.

The first `SharedRounds` also let a group wait for a silent peer although it had begun an election. A scan then missed the 440 ms of `FailoverScenarioTest`. A group now leaves the round as soon as no outstanding reply can confirm it.

## Results

One site of 3 nodes with one shard each ran the `registry` workload with TLS, 20,000 records and 200 requests in flight. Figures are per operation, as before / after.

| Partitions | Barrier messages | Status rows | KB allocated | Shard CPU, µs | Operations/s |
| --- | --- | --- | --- | --- | --- |
| 12 | 1.06 / 0.14 | 0 / 0.18 | 31.3 / 31.9 | 86 / 93 | 8,500 / 6,600 |
| 12 | 1.17 / 0.16 | 0 / 0.18 | 31.6 / 31.3 | 82 / 88 | 12,700 / 10,200 |
| 256 | 25.2 / 0.14 | 0 / 1.46 | 40.8 / 35.5 | 139 / 121 | 6,700 / 6,900 |
| 256 | 30.5 / 0.19 | 0 / 1.75 | 40.0 / 34.1 | 118 / 121 | 13,600 / 7,800 |
| 256 | 31.6 / 0.18 | 0 / 1.29 | 40.0 / 34.0 | 110 / 105 | 15,500 / 13,400 |

With 256 partitions, the bytes sent to peers fell from 509 to 229. **These runs show no gain in CPU, and the rate was lower in four of five pairs.** They took 15 s each, on four cores of a host with
a load average near 50, while the compiler still used 13% to 29% of the CPU. The first pair of each size also shared those cores with other jobs. So they neither prove nor exclude a loss; repeat them on an idle machine.
Both versions then ran at the same time on those cores, with 256 partitions and 5,000 records. Two windows of 12 s gave 363 / 321 and 265 / 246 µs, at 1,260 / 1,530 and 1,970 / 2,030 operations/s. Their code was far from compiled.

## Polling only the changed partitions

With five sites and 256 partitions, a query's polls took 26% of `StreamCostBenchmark`, far more than the 8% of the one-site profile: each poll
also looks for staged deltas, and misses the processor's caches in about ten objects.

`FreshnessCache` now keeps each poll's result, per required epoch. A round reuses it if the answering peer's row and the local row confirm the same term, neither has changed since
the group was last reported as changed, no read tag has expired, and the replica has applied nothing. Those rows hold everything that the poll read from Raft. A change that precedes
a read is published before that read's round starts, so it always clears the bit. The rest of a round is operations on bit sets.

The polls fell to 5%, and the benchmark from 314 to 193 µs per request. We had expected to save half of the polls.

## What remains

Shares are of the shard's thread with 256 partitions, from one profile.

- **Appends and their replies** are 3.1 messages per operation and about 10%, against 0.5 messages with 12 partitions. By their period, half of them are the heartbeats of groups and their replies. A status round
  every 100 ms could replace those. A leader would skip a member that has its whole log and commit index, and whose status confirms the term; either side would count a new answered round as contact.
  The follower's status must then also say that it has its state, its entries and disk space. A one-way batch must not count as contact: a follower that cannot reach its former leader would keep a stale copy and refuse pre-votes.
  We estimate 2% to 3%, and did not build it.

Slow rounds are [limited to one per peer](frames-per-operation.md). That entry also has the attempt to ask only one follower.
