# Checking simulated histories, and what the simulator found

## Problem

A checker needs to know what each write observed. Clients do not see that, and taking it from the system's own dots and
epochs would let a wrong epoch excuse a wrong answer.

| Option | Result |
| --- | --- |
| Decode version tokens, and compare with an exact specification | Not built. It trusts the mechanism under test, and a retry returns a later version than its write's. |
| Search for a linearization | Not built. Sites are not linearizable with each other, and the search is exponential in the unknown outcomes. |
| Each update adds its id to a set in the record; bound what it observed from both sides | Chosen. |

The lower bound is everything that the site had acknowledged or shown when the write started. The upper bound is the
write's context if it has one. Otherwise it is what the network could have carried to the site, which the simulated
network tracks as one time per pair of sites, narrowed by every read that shows the write. During a split the bounds meet.

## Bugs in the system

The first 1,000 seeds had 8 failures. A run of 100,800 seeds at `7f12b16` had 9, and two of those were the same stale read.

| Bug | Found by | Fix | Regression test |
| --- | --- | --- | --- |
| A follower served the state from before a catch-up. Its read barrier preceded the admission, and its read of the epoch was so slow that the leaders had applied the catch-up and the epoch no longer listed it. A level-triggered epoch tells a *leader* everything, but not a replica that lags. | `causality`, 2 of 100,800 seeds | Staged rows hold reads back unless the epoch lists them as still transferring | `PartitionStateTest` |
| The first `verify` after a node's restart left its replicas unverified. A broadcast skipped shards that an old timeout had made suspect, and did not repeat a call that a restarted shard had refused. The convergence check hid it by retrying, until `ok-to-stop` made each attempt slow. | `liveness`, a few in 10,000 seeds at `081981d` | A broadcast asks every shard, and repeats a refused call | `firstVerificationAfterARestartReachesEveryReplica` |
| A rebuilt site never started. One Raft batch of its previous incarnation made the empty shards believe that they had lost data, so they founded no group. A surviving added node does the same. | `availability`, 1 of 1,000 seeds | Batches name the site's founding actor | `siteIsRebuiltWhileANodeOfItsPreviousIncarnationRuns` |
| Deltas of a site that vanished within an epoch stayed staged and counted as work, so all other sites ran 50 epochs a second for good. | `liveness`; 7 of 1,000 seeds kept such deltas, and 2 of the 4 examined also spun | Staged deltas count as work for 2 s | `deltasThatCannotBeAdmittedStartNoEpochs` |
| Catch-up rows that were applied after the last pruning stayed in the change index until the next write. | `liveness`, in a scenario with 10,000 keys; random runs have too few rows | Rows below the horizon are not indexed | `deletesSurviveANodeAdditionDuringTheHeal` |
| A partition with one wiped and one lagging replica was unavailable for 10 s or more. A group sends one snapshot at a time, and the transfer to the wiped replica ended only when that had recovered, which needs a commit with the lagging one. | `availability`, 1 of about 3,000 seeds, then 3 of 100,800 | An installed transfer yields to a waiting member | `laggingAndWipedNodesGetTheirSnapshotsWithoutDelay` |
| A site stopped receiving another's writes for good, with the link up. The last batches of a stream were lost, and the sender then pruned their successors. It reported the delta after those batches as unavailable, but the receiver asked for a catch-up only if that was its next one, and no further batch revealed the gap. | `liveness`, 3 of 100,800 seeds | Any unavailable delta that the receiver lacks starts a catch-up | `lostBatchesWhoseSuccessorsArePrunedHealByCatchUp` |
| An added node kept the layout of an abandoned founding. The proposer sent it the layout and lost its disk 2 ms later, before any other configured node had it, so the site was founded again. | `liveness`, seed 7700345 at `081981d` | Unconfigured nodes get a layout only once an epoch is published. Discarding an incarnation was the alternative, but nothing proves which one is older. | `addedNodeDoesNotKeepTheLayoutOfAnAbandonedFounding` |
| An added node had no layout for 8 s. All configured nodes had been removed, so it had to be told, and `node.add` was twice sent to that very node, which took 4 s each time to give up. | `availability`, seed 7573562 at `081981d` | A node without a layout refuses at once | `nodeWithoutALayoutRefusesAnOperationWithoutDelay` |
| A partition with two intact replicas elected no leader. One had been filled by a snapshot at index 0, which its empty log "matched", so it kept its empty membership: for 34 s it replicated normally, but could neither vote nor campaign. | `availability`, seed 10013430 at `c89dafc` | A snapshot always sets the membership | `emptyReplicaLearnsMembershipFromSnapshotAtIndexZero` |
| While the control group shrank from 5 to 3, one crash stopped all writes until that node returned. The leaving nodes were out of the Raft group before they were out of the register, so they never learned its next configuration. | A suspicion, then a scripted test: 8 of 12 crash times. Random runs missed it, because every crash ended. | A node leaves the register first | `siteAcceptsWritesAfterACrashWhileItsControlGroupShrinks` |
| A refilled node recovered twice. Its empty start had not counted as a loss of data, so a peer that remembered its old disk put all its replicas into recovery 22 s later, while a second replica was down. | `availability`, seed 40000812 at `f8d63bc` | A shard that joins empty ignores older marks | `markFromBeforeAnEmptyStartDoesNotRestartTheRecovery` |
| A site never started a catch-up. It waited for a source with the epochs that a peer had named, but the peer was rebuilt before the link timed out. The first sync had the same flaw. | `liveness`, 1 of about 23,000 seeds | A target that the peer no longer covers is replaced | `ReplacedPeerTest` |
| A site went on sealing a retired actor's epochs after it had dropped their deltas. | The new matching of branches, 2 of those seeds | Such seals end at the admitted epoch | `retirementDropsStagedDeltasAndFloors` |
| A salvage stopped the only surviving node. As a deposed leader it had logged the admission of a catch-up that only its successor had staged. | A suspicion, then a scripted test | The salvage ends before that entry | `salvageOfADeposedLeaderEndsBeforeAnEntryThatCannotCommit` |
| A `set` with a context left a value that it had observed. An opposite discard had restored that value and the displayed one was gone, so no fingerprint showed that the field had been read. | `resurrection`, 4 of 8,000 seeds at `e2c7baf1` | A context also names the type of each resolved register | `writeReplacesAValueThatWasRestoredAfterItsRead` |
| The coordinator changed eight times a second for good. A node with a reduced weight gave its leadership to a drained voter, which handed it back, and no term lasted long enough to raise the weight. | `liveness`, at `451ccfd7` | A leadership is shed only to a node that stays | `drainedCoordinatorDoesNotRegainItsLeadership` |
| A wiped replica was never refilled. The one batch that made the leader accept its new process was lost, and a replica without a membership sends nothing by itself. | `liveness`, seed 64044716 at `e0f9288c` | A shard answers until the peer has observed its generation | `fillsEmptyReplicaAfterLossesInItsHandshake` |

## Large runs

A seed replays only at its own commit.

| Commit | Seeds | Failures |
| --- | --- | --- |
| `7f12b16` | 100,800 | 9: the stale read (2), a stalled stream (3), a waiting snapshot (3), and a write in flight during the final check (1). All are fixed. |
| `081981d` | 96,600 | 64: unverified replicas (62; fixed, and the 14 that were replayed pass), and seeds 7700345 and 7573562 above |
| `c89dafc` | 61,200 | 2: seed 10013430 above, and 12652033, whose trace matches the [context that named less than it observed](contexts.md). Another 39,600 were stopped before their end, and had reported none. |
| With the lasting outage, before site operations | 9,000 | None |
| With the first site operations | An estimated 14,000, in batches that were stopped early | 14: one in the checker's handling of `node.add` (below), and 13 during restores, rollbacks and site additions. Four were traced and fixed, in the system or its checker; the other nine preceded those fixes and were not traced |
| `9e103d5`, and without site operations shortly before it | 2,200, and 5,000 | None |
| `f8d63bc` | 35,996 completed; about 20,000 more, by the rate, were stopped | No wrong answer. One availability failure, and four seeds that [did not end](#seeds-that-did-not-end). |
| About `c68b5c7` | About 23,000, a part of them stopped early | 13: an unknown outcome at a graceful stop (4), a refusal by a node with an old layout (3), stale seals (2), a discarded end mark (2), a rebuilt peer (1), and a version of a lost write (1) |
| About `1ae5c30`, and `41776feb` | 22,500 and 9,000 | 4, all [short rollbacks](ending-incarnations.md#detection); two were traced |
| About `d1e31552` | 27,164, of which 5,200 had a rollback in every round | 1: a retry carried the version of a lost write |
| `5c6451c4` | 124,554 | 6: a graceful stop that forgot its observed marks (1, a wrong answer), [obsolete messages](obsolete-messages.md) (2), [old layouts](layout-confirmation.md) (2), and a [backlog in the log](apply-backpressure.md) (1). All are fixed. |
| `19aaace8` | 24,000 | 3: old layouts (2), and a wrong answer from a [former leader's seal](obsolete-messages.md#seals-of-a-former-leader). All are fixed. |
| `8a063139` | 8,000 | None |
| `e2c7baf1` | 8,000, of which one batch of 1,000 ran out of memory beside the next | 4: a restored value outlived a `set` |
| `5d1c770d` | 8,000 | 1, the same. All five pass with the fix. |
| `451ccfd7` | About 3,500; stopped early | 29 of `liveness`. They were not traced one by one, and did not recur once the loop of coordinators was fixed. |
| `e0f9288c` | 8,000, including those | 1: a lost handshake |
| `2baf8f7e` | 100,000 from 65248000 | 5, all fixed: a value restored after a read that showed none (65334311), replay credit that outlived its leader (65259916), and a multi-get that spent 7 s on optimistic attempts at lagging followers (65296986). In 65249697, a rolled-back site wrote in a sealed epoch and restarted again, and only its last restart was checked; a partition now keeps 256. In 65279633, an interrupted snapshot left a discarded version without its write-back entry, which the row now gets at once. |
| `52f7ec01`, and `40d7f25b` | 12,000 and 8,000 | None |
| `69b58546` | 100,200 from 70863390 | No wrong answer or exception, and every seed ended. One of liveness and one of availability, both [open](open-problems.md). |
| Four builds from `4c6719d6` to `ff665730` | 5,000 from 10000000, in batches | 9: a [start after an interrupted refill](bugs/interrupted-refill-stops-start.md), histories that differed between sites and an unknown outcome in a handoff, which are fixed; a snapshot that two refills had lost, which the checker now excuses; and five under contended batches, of which two remain with the queue |
| `26c83efd` | 1,700 from 11000000, and a few that were stopped | No wrong answer. Two batches got `overloaded`, and one restore did not complete; all are [open](open-problems.md). |
| `7f21c381` | About 150, including 13000117 | 1: a new voter that [needed a snapshot](bugs/new-voter-stalls-partition.md) |
| `146abf40` | 260, half of them with reverts | None |
| `3c35e4b5` | 162 from 14000000, and four that were stopped | None |

A seed now takes about 10 s of CPU, so the planned 20,000 did not fit. All 107 mutations were caught, on builds from `05326656` to `26c83efd`.

Another 12,000 seeds shortly before `5c6451c4`, and 1,500 at `698e740`, had no failure.

## Seeds that did not end

Four seeds were still running minutes after their batches, and the runner did not name them. Two were waiting for `node.ok_to_stop`, so the guess was
a liveness failure. That was wrong: this wait fails after 4 simulated minutes, so simulated time itself had to be slow. With a watchdog, about 29,000 seeds
gave five that exceeded 3 minutes, and all five stacks were in the field checker. It compared every pair of a key's writes at every read, and a site addition
under a dense workload puts a thousand writes on one key. It now tries the newest removal first, with the same predicate, and the one seed that was replayed
passes in 45 s. The original four could not be replayed, because their numbers are unknown.

## Review of three allowances

Each was removed, and what then failed was examined.

| Allowance | Finding | Now |
| --- | --- | --- |
| `a215241`: a healthy site may answer `outcome_unknown` with "context has changes" | The answer is right, but the allowance was too wide. Without it 3 of 7,200 seeds failed, each just after a graceful stop. One attempt went to the node that exited, and `site_behind` of the next is not recorded, so a late first attempt could still apply. Recording it would make the client's own retry fail for good. | Only for a context from another site, when a node exits during the request or within 0.4 s before it |
| A wiped or added site may answer `site_behind` for ever | It hid a fault. Nodes learn of the opening at different times, so one refused after another had served. A node that was not added yet never learned of it. | Only before the site's first answer, or during a local fault. A node asks the coordinator before it refuses. |
| Any request with a version or context may get `site_behind` | It hid a wrong error: a node that could not read the epoch called its site behind the site's own version. | Only for tokens from another site. That node answers `no_quorum`. |

## Bugs in the checker

- **The recovery time of an added node ran from its start.** An operator's `node.add` can be lost in a crash and take 7 s to time out,
  while clients already reach the node. The time now runs from the operation's success.
- **Two allowances hid a fault of the system.** A write with the context of a re-created record, in a site that lacked the
  delete, gave a "lost edit" in 1 of 4,000 seeds. The checker was taught to accept that, and then a second symptom. Both came from
  a context that [did not name the delete](contexts.md), and both allowances are gone.
- **A second crash undid the premise of log damage.** The damage is meant to follow a process crash, which keeps the end mark. Crashing the stopped node again discarded
  that mark, and 2 of about 23,000 seeds then lost committed entries. That is the [stated limit](log-tail.md) of the log, and it is real: damage to the
  last frames, a power loss, and no reachable witness. The simulated damage now syncs the mark.
- **Conflict ids change when a rejoin renames dots.** Reads with the same updates are now compared without them. Converged sites must still agree on them.
- **Stopping a removed node** leaves its requests unanswered, which the availability check blamed on the site.
- **A lost history that the receiver learned of from others** (seed 17000269 of ebdf0299). Site 1 was wiped after site 0 had staged its catch-up, which site 0 admitted
  at the retirement. The history of one delta was lost with it, so the documented result is an incomplete history. The checker allowed that only if the receiver had asked
  for partial answers. Here the two other sites gave up first, and told site 0 which range was missing. That answer now counts too, and the same run passes.
- **A write still in flight** completed during the final check, which then required it in every site at once.

## Making it find things

Mutations, one broken rule each, measured the simulator. Seeds are the first that failed.

| Change | Mutation | Before | After |
| --- | --- | --- | --- |
| Leave a stale replica alone with a restarted one | A replica that lost data votes | Survived 200 seeds | Seed 2 |
| Also slow the disk of the one that restarts | A leader counts entries before its sync | Survived 200 | Seed 107 |
| Drop one protocol's messages at one node | A deposed leader seals | Survived 200 | Survived 400; now scripted |
| Aim faults and requests at elections, snapshots and catch-up steps, with lower bounds | A catch-up is not indexed | Seed 9 | Seed 3 |
| Keep one node of each site down for 15 s | A node leaves the control group before the register | The fault itself survived 258,600 seeds | Seeds 66 and 14, at two commits |

Uniform faults rarely line up three events, so the compound fault mattered most. The gain of aiming at transitions is not
established: one seed number is within the noise.

Two mutations survived after a redesign. `term-ids` was hidden by the partitions' own matching, so its test now also runs without streams.
`snapshot-has-staged-rows` now matters only during a write-back, which 400 seeds did not hit, and `IndexModelTest` catches it.
At `41776feb` all 57 were caught, the salvage that skips uncommitted entries by seed 111.
At `e0f9288c`, 71 of 72 were caught. `streams-wait-for-all-partitions` survived, because the receiver now checks the same match. It breaks both checks now, and is caught.
At `40d7f25b`, 75 of 77 were. The test of `held-reads-share-epoch` depended on its schedule, and catches it again with an added case of longer delays.
`snapshot-has-staged-rows` still [survives](open-problems.md).

One mutation was withdrawn because it is equivalent: joining a catch-up before the stream admissions that precede it. Dots
are gap-free sequences, so the rows supply any unapplied delta that the source has, and the others apply after the join.

A first test of the stream beyond a catch-up's gap only required the lag to fall, and its mutant passed, because a short
second transfer succeeds. The test now counts the catch-ups.

## What a run draws

| Part | Drawn from |
| --- | --- |
| Cluster | 2 to 5 sites, 3 to 7 nodes, 1 or 2 shards, 2 to 4 partitions; in one seed of 20, 2 or 3 sites of 12 nodes with 64 partitions; random link and disk latencies. Half of the seeds put the threshold of a large site at their size or one above. |
| Bounds | Log, backlog, change index, change feed, chunk and epoch history bounds so low that seconds of writes overflow them |
| Requests | Updates of registers, sets, counters and maps; deletes and erasures; safe writes in half of the runs; contexts, `overwrite`, `require`, `after` and idempotent retries; gets, multi-gets, paged scans and queries, counts, index definitions; a change feed in each site |
| Node faults | Crash that garbles the blocks being written, with or without refused connections; power loss of a site, pause, clock jump |
| Disk faults | Slow, full, failing, corrupt, truncated or deleted log, empty, rolled back |
| Slow components, for 2 to 16 s | A machine 3 to 100 times slower; the logs of two nodes; a node's or a site's links with up to 500 ms more delay, 10 KiB/s to 10 MiB/s, and a queue of one second |
| Network faults | Splits; one-way and partial cuts; loss, duplication and reordering; loss of one protocol's messages. Within and between sites. |
| Membership | Add, drain and remove a node; wipe a site and found it again |
| Site operations, in a quarter of the rounds | Rolling restart; adding a site; retiring and rebuilding one; backup and restore; a rollback, also one that reaches a second site, or a lost majority, with salvage and rejoin. `-DsiteOperationProbability=1` puts one in every round, and `-DsiteOperations=REGEX` selects kinds. |

A run has one or more rounds of 5 to 20 simulated seconds of overlapping faults, from a random subset of the kinds.
A quarter of the runs end with an outage: one node of each site stays down for about 15 s, often from the middle of a
membership change, and the site must serve without it.
Elections, snapshots, layout changes and the steps of a catch-up attract further faults and requests.

In half of the seeds, messages, store writes and disk reads occupy a shard for simulated time.

Until ebdf0299, only one seed in 13 had the seven nodes from which counts and routes are cached, and no node led more than four partitions. Seeds with large
sites turned out cheap: 12 of them took 57 s of CPU each, against 39 s for the first 20 ordinary seeds, both with the JVM's warm-up on a busy machine.
The expensive seeds are those with many writes to few keys, because every read returns and checks the ids of all earlier updates. One took over
five minutes. So a run skips 70% of its requests after 4,000 writes. A profile of ordinary seeds is flat, with 78% in the shards' own code.

## Checks

| Check | Fails if |
| --- | --- |
| `causality` | A read lacks a write that its site had acknowledged or shown, or a cause of one. A multi-get shows an effect without its cause. A converged site lacks a write that any site showed. |
| `lost edit` | A value is gone, and no write can have observed it |
| `resurrection` | A value outlives a write that observed it, or a deleted update returns |
| `counter` | A counter is not the sum of its increments, each counted once |
| `linearizability`, `precondition` | Two writes of one site to a key are unordered, or both find it unchanged |
| `rejected write`, `atomicity`, `erasure` | A refused write or a part of a write is visible; a write follows an erasure |
| `divergence`, `replicas` | The same updates give different fields; replicas of a partition differ; a link is `diverged` without a rollback |
| `seal`, `verdict` | A leader's status seals an epoch of which it lacks a delta; a site concludes a rollback that did not happen |
| `index`, `scan` | A hit does not match; a stable key is missed, repeated or miscounted |
| `history` | A complete [record history](record-history.md) lacks a write, or repeats one, or lists it before a cause or with other edits; an erased record has one; a restricted token sees too much |
| `revocation` | A shard accepts a token for a record that was written after the token's revocation |
| `availability` | A request fails in a site that has had no local fault for 8 s, whatever the other sites do. `site_behind` needs a context or version from another site, or a site that has not served yet. If a node exits meanwhile, a write with such a context may get `outcome_unknown`. |
| `liveness` | 90 s after the faults, sites, indexes or change feeds differ; a replica lags; backlog, staged rows, change index or orphan floors remain; or epochs start without work |
| `exception` | A shard throws |
| `termination` | A run exceeds 50 million events, or 3 minutes of wall time in a range of seeds |

A wiped site loses the writes that no other site has shown. A salvaged one, whose clients never pause, loses only those whose log entries no surviving node has.

## Scenarios

| Fault | Test |
| --- | --- |
| A heal and a refill at 60% of the capacity; twice the capacity | `OverloadTest` |
| A split of six hours | `LongSplitTest` |
| A node is added during a heal; a wiped node takes a write; one and two full disks; nodes join and leave under writes and paged queries; a retry after a lost reply and a crash; a clock 8 hours ahead; queries while keys move and nodes crash | `NodeScenarioTest` |
| Seven clients rewrite a field with contexts; a type change or an unset concurrent with an increment; records of the largest size | `MergeScenarioTest` (12 large records; `-DlargeRecordCount=200` needs about 12 GB of heap) |
| Both branches of a rollback, also in different sites; counters after a lost majority; a retired site returns; retirement ends a purge | `SiteRecoveryTest` |
| A cut-off site is restored from a backup that precedes a write and a delete | `RecoveryTest` |
| Delayed messages and layouts; a store that is slower than the writes | `StaleInputTest`, `SlowStoreTest` |
| An origin is unreachable and another site relays | `HealingTest` |
| A delete survives compaction; a term of a million keys shrinks to two | `RocksStorageTest` |

Raft groups have a simulation of their own:

```sh
mvn test -pl curie-multiraft -am -Dtest=GroupSimulationTest -Dcurie.seedCount=1000
```

Each seed runs 3 to 5 nodes through crashes, torn writes, pauses, partitions, message loss,
duplication and reordering, slow, full, wiped, rolled-back and corrupt disks, and membership changes.
It checks every applied entry and barrier against one history, and then convergence.
