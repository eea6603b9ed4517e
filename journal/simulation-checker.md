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

The first 1,000 seeds had 8 failures. A run of 100,800 seeds at `7f12b16` had 9, and two of those were the same stale read. No run has shown a lost write.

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

Not fixed: a vanished site's staged deltas themselves stay. Dropping them needs all sites to agree on the dead incarnation's last epoch.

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
| `f8d63bc` | 35,996 completed; about 20,000 more, by the rate, were stopped | No wrong answer. One availability failure, and four seeds that did not end; see below. |

Another 12,000 seeds shortly before that commit, and 1,500 at `698e740`, had no failure.

Not fixed at `f8d63bc`:

- **Seed 40000812: a refilled node recovers twice.** A node started with an empty disk and was refilled. Twenty-two seconds later a replica
  move made it talk to a peer that still remembered its old disk. The empty start had not counted as a loss of data, so the node put all of
  that shard's replicas into recovery again. A second replica was down, and the partition waited for it. The likely fix is to ignore marks from before an
  empty start unless the node has founding replicas. It touches the detection of rollbacks, so it needs a large run of its own.
- **Four batches of 1,000 each had one seed still running**, minutes after others had ended. The runner does not print which. Two were in the rolling restart
  of a site addition, where `node.ok_to_stop` never agreed, so these are probably liveness failures. A partition that is written faster than it can be
  copied is known never to finish its move, and may be the cause. The other two were in the ordinary workload.

## Bugs in the checker

- **The recovery time of an added node ran from its start.** An operator's `node.add` can be lost in a crash and take 7 s to time out,
  while clients already reach the node. The time now runs from the operation's success.
- **Two allowances hid a fault of the system.** A write with the context of a re-created record, in a site that lacked the
  delete, gave a "lost edit" in 1 of 4,000 seeds. The checker was taught to accept that, and then a second symptom. Both came from
  a context that [did not name the delete](contexts.md), and both allowances are gone.
- **Stopping a removed node** leaves its requests unanswered, which the availability check blamed on the site.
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

One mutation was withdrawn because it is equivalent: joining a catch-up before the stream admissions that precede it. Dots
are gap-free sequences, so the rows supply any unapplied delta that the source has, and the others apply after the join.

A first test of the stream beyond a catch-up's gap only required the lag to fall, and its mutant passed, because a short
second transfer succeeds. The test now counts the catch-ups.
