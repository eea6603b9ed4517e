# Epoch grants, and other serial steps

## Problem

A write waited for 6 to 8 iterations of the shard's loop, and a page for up to 9. Every write read the epoch register: 0.9 ms at the
median with 3 nodes, and 47 of 83 ms with 40. With remote writers a partition nearly always has staged deltas, so every query read it
too, and 15 to 50% of them then waited for an `Advance` to commit. Each request also waited until the running admission was merged.
Leases would remove the round trips, but a wrong clock would then give wrong answers.

## Decisions

**Grants.** The coordinator proposes an epoch only after every partition has released the last one, so a leader that has not knows the
current epoch. [docs/epochs.md](../docs/epochs.md#grants) has the rules. The plan was to revoke grants by message. But a release is safe
at any time, so each shard releases on its own timer, in the report that it sends anyway. That needs no new message. The sealer's barrier
confirms the release. A follower gets the grant in the reply to its read barrier.

**Queries check only hits with a pending change.** The gateway names an epoch that the answer must include: the one before the latest, or
the result of a recent read of the register. `as_of` is that epoch's. A hit whose key may have a staged or unmerged change is read like a
get, and dropped if it no longer matches. The current epoch is still read with `Curie-After`, while a catch-up is staged, after 0.9 s
without a query, and for shared counts and directory polls, which have already spent 0.9 s of the allowed second.

**Requests overtake an admission.** A get or write merges its own key, so replicas merge in different orders. Only the change feed
depended on the order, and it now lists the admitted keys up front. Old log entries keep the old rule, or replicas that upgrade at
different log positions would disagree about feed positions.

**Multi-gets hold writes.** Keys that keep changing were read at the end of a future epoch, which may now never come. Their leaders
instead defer new writes to them for two round trips. Locks that wait were rejected on paper: a fair queue deadlocks across partitions,
and an unfair one starves writers. A hold needs no wait, because it need not cover writes that arrived before it.

## Measurements

Cells are p50/p99 in ms. Each row down to "100 ms epochs" adds to the one above.

**Simulator:** 5 x 3 nodes, 12 partitions, `CostModel.of(2)`, `OpenLoopLoad` at 15,000 requests/s for 3 s. This is the first of two seeds;
for writes, gets and pages they differ by at most 0.1 ms.

| Option | Write | Get | Page | Count | Multi-get | Visibility | Messages per request |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Register, 20 ms epochs | 2.37/4.6 | 0.46/3.2 | 0.66/4.6 | 0.67/4.8 | 1.29/6.8 | 72/81 | 7.17 |
| Write holds | 2.36/4.6 | 0.46/3.2 | 0.66/4.6 | 0.66/4.6 | 1.20/6.7 | 72/81 | 7.19 |
| Query rule | 2.34/4.5 | 0.46/3.1 | 0.54/3.6 | 0.50/2.5 | 1.12/5.9 | 72/81 | 6.83 |
| Overtaking | 2.33/4.4 | 0.45/2.8 | 0.54/3.3 | 0.50/2.3 | 1.12/5.7 | 71/80 | 6.66 |
| 100 ms epochs | 2.22/6.7 | 0.45/2.7 | 0.80/4.1 | 0.49/2.6 | 1.03/7.8 | 157/205 | 5.33 |
| Grants of 50 ms | 1.84/4.5 | 0.43/2.5 | 0.49/3.7 | 0.49/2.2 | 0.93/6.0 | 82/120 | 4.63 |
| **Grants of 100 ms** | 1.79/5.2 | 0.43/2.6 | 0.49/4.0 | 0.49/2.6 | 0.93/6.6 | 158/205 | 4.19 |
| Grants of 200 ms | 1.77/5.8 | 0.43/2.8 | 0.49/4.7 | 0.49/2.9 | 0.93/6.7 | 252/380 | 3.97 |

**Processes:** 5 x 3 nodes with TLS, each on one core of an AMD EPYC machine; the registry mix at 18,000 operations/s on 20,000 records.
Temporary switches changed the option in one running cluster, in two rounds of 8 s trials. The table has the second round.

| Option | Write | Read | Page | Count | Visibility p99 | CPU µs per operation (first round) |
| --- | --- | --- | --- | --- | --- | --- |
| Register, release after 15 ms | 2.8/15.8 | 1.0/10.5 | 1.8/17.5 | 1.9/17.0 | 125 | 625 (784) |
| Query rule | 2.3/17.7 | 0.9/12.9 | 1.5/19.5 | 1.4/16.9 | 124 | 630 (716) |
| Overtaking | 2.2/16.5 | 0.9/11.0 | 1.4/15.2 | 1.3/13.7 | 125 | 622 (642) |
| 100 ms epochs | 1.8/13.8 | 0.8/9.4 | 1.2/13.2 | 1.1/12.4 | 255 | 508 (539) |
| Grants of 50 ms | 1.6/8.8 | 0.8/7.4 | 1.0/11.1 | 1.1/10.4 | 166 | 502 (520) |
| **Grants of 100 ms** | 1.5/9.6 | 0.7/7.8 | 1.0/11.4 | 1.0/11.8 | 259 | 490 (482) |
| Grants of 200 ms | 1.5/9.5 | 0.7/7.0 | 1.0/12.0 | 1.0/10.4 | 430 | 473 (538) |
| The first row again, last | 2.0/10.2 | 0.8/6.6 | 1.2/10.0 | 1.3/11.0 | 105 | 585 |

The cluster was still warming up, as the last row shows, and a fixed order was a mistake. Against that row, grants of 100 ms save 16% of the CPU
and a quarter of a write's median. This run shows no gain in p99, nor any from the query rule or overtaking alone.

**Large sites,** from `MessageCountTest`: an update costs 8.2 messages instead of 17.9 at 40 nodes. At 100 nodes the busiest node handles
6,264 messages a second instead of 33,044.

**Faults:** the longest wait in ms, in the simulator at 3,000 requests/s. The two figures are for the coordinator's node and another one.
No request failed.

| Fault | Register: request | Grants: request | Register: visibility | Grants: visibility |
| --- | --- | --- | --- | --- |
| Silent node | 544, 534 | 517, 519 | 650, 628 | 801, 662 |
| Killed node | 120, 121 | 121, 122 | 263, 189 | 382, 355 |

With grants, `curie bench --workload failover` on 2 x 3 processes of a busy machine had no error. The longest request for a key of the node took
552 ms after a pause and 264 ms after a kill, the longest query 817 ms, and the longest visibility 1,072 ms.

Grants stay. The register's last commit, with the other changes, is 41e53f6. Of the lengths, 200 ms leaves too little of the 500 ms allowed for
visibility. 50 ms is as good as 100 ms with 3 nodes, but the gap between two grants is three round trips and a sync, which a slow network
would make most of the epoch. That was not measured.

## Wrong guesses

- Longer epochs were expected to lower the tail. They save CPU, but merges come in larger bursts, and the simulator's p99 rises. Requests in
  the gap between grants are also more than 1% of all.
- Overtaking alone left a wait of 123 ms in `LargeAdmissionTest`: the next epoch's `Advance` had to wait for the merges, and every write
  behind it. Now a partition offers nothing new while it merges, and an `Advance` that admits nothing overtakes too: 8.5 ms for a write and a get.
- Holding every report until the release also delayed the report of a rollback, so that another site admitted an epoch of the lost branch
  (`SiteRecoveryTest`). That report now goes at once.
- A new coordinator ordered its messages to other sites by its first epoch, and `overloaded` was told from `no_quorum` by recent epochs.
  They now use the Raft term and announcements.

## Changed checks

`curie check` required a key that one query had returned in every later one. Another replica may not have merged it yet, so it now allows the
documented second for other sites' writes, and only without `Curie-After`. The simulator's check of returned keys lost its allowance of a second.
Ten mutations cover the new rules. Three of them survived the first version of `EpochGrantTest`, whose partitions shared shards.

## Reads without a commit in the leader's term

A Raft leader confirms reads before its first commit [while a voter's disk is full](damaged-replicas.md#a-full-follower-blocked-reads). A review of
the code found that linearizable: the commit index covers every command that an earlier leader can have committed, and the round excludes a later
leader. Releases do not rely on it, since a `PartitionLeader` exists only after an entry of its term is applied.

## What remains

- Conflict lists and queries with `Curie-After` wait for the whole admission. So do other queries if it outlasts an epoch.
  A checkpoint finishes it in one step.
- A partition without a majority keeps its site's pins from being dropped.
- Staged keys are counted in 4,096 hash buckets, so a page sometimes checks a hit without a change.

## Rules of the register and the announcement

- A shard has one round in flight, which serves all calls made before it started.
- A round asks only the majority that answered last time. Shard 0 of a member counts itself without a
  message. After 10 to 20 ms plus twice its mean round without a reply it asks every member, and after 1 s it fails.
- If the highest epoch among the replies is not yet on a majority, the round writes it back.
- The register is in memory. A restarted member answers only after a read barrier on the control group.
- Members change one at a time, and each request names the configuration that it assumes. The next
  change waits until a majority has answered under the current one. A node leaves the register before
  it leaves the control group, whose log carries the configurations.
- A request names the site's incarnation, and members of another one ignore it.

An epoch's announcement also lists the
nodes that are down and the partitions whose leader is not the preferred one. It is repeated every 200 ms while a release is missing.
