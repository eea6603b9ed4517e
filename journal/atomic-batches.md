# Atomic batches: a two-phase commit inside one epoch

## Problem

A bulk could apply in part. The examples merged two duplicate cases in separate steps, and opposite merges in two sites marked both cases `duplicate`, with no conflict.
The goal was a batch of up to 100 keys that works during a split, is never seen in part, and has at most three times a single write's p99 with five keys.

## One epoch makes the other sites free

Admissions, catch-ups, backups and snapshots all cut at the end of an epoch. If all parts carry one epoch, only the origin needs a protocol.

| Option | Verdict |
| --- | --- |
| Participants keep their own epoch back while they hold an intent | A home without a majority would block all writes of healthy partitions |
| Parts may carry `e` or `e + 1`, and `e` is marked as no cut | Changes admissions, pins and backups |
| Prepare at any time, and take the grant only for the decision | An admission can change a record between its check and its commit. The commit must not fail, so each mutation would need a second meaning. |
| **Take the grant first, and keep the epoch open until all have committed** | No admission happens during an attempt, so the commit evaluates the same write against the same record |

The price is that a batch which arrives between two epochs waits for the next, and that a running batch delays the next epoch by its own duration. A release that a batch has delayed is reported at once,
not after the report interval of 10 to 100 ms.

## The protocol

The **home** is the partition of the smallest key. Its leader runs each attempt:

1. It takes a hold under its grant, and sends `Prepare` to all partitions. Each checks its writes and stores an **intent**, which locks their keys. The home's has a **manifest** of the partitions, which withholds the release, also under a successor.
2. With all votes it sends `Commit`. Only then do the writes get their dots, so sequences have no gaps. All share one timestamp, so the same batch wins on every key.
3. It answers once all have applied their parts, so that a query finds them, and drops the manifest.

No log holds the decision: the attempt is committed once all intents exist. A successor **probes** each partition. A probe of an unknown attempt aborts it there for good, and then the successor aborts it everywhere. The leader that started an attempt may also
abort it on a timeout, but must log that in the home first. A participant with an old intent probes the home. A batch within one partition is one log entry.

- **Idempotency.** The home stores the outcome. A failed check is logged there too, because it may have failed only because an earlier attempt was applied, and a delayed attempt must not succeed after a refusal.
- **Deadlocks.** A [queue](#contention) orders conflicting batches by the time of their first start.
- **Single writes** are refused by the state machine if their key is locked, and the leader proposes them again after the unlock. So the leader needs no lock table of its own.
- **Gets** wait for the one intent that their barrier finds. The optimistic multi-get then needs no change.
- **Held multi-gets** did: a batch could be prepared before the hold on one key and after the read of another. A hold now waits for existing locks, and an intent that appears during a hold neither votes nor confirms a probe.
- **Salvage.** Stopped replicas are asked for their intents. An attempt is committed if any partition has committed it, or all have prepared it. The new deltas get a branch of their own, because a lost replica may have used their dots.

## The first protocol

The first version (378a3f9e) prepared the home last, and its intent was the decision. That needs no probes, but three commits in sequence. Simulated latencies in ms, from `BatchLatencyBenchmark`, one run each:

| Nodes; batches/s | Single write p50, p99 | Home last: p50, p99 | All at once: p50, p99 |
| --- | --- | --- | --- |
| 3; 50 | 1.4, 2.6 | 5.9, 9.3 | 4.5, 6.7 |
| 3; 400 | 1.7, 3.0 | 6.2, 13.4 | 4.6, 9.8 |
| 10; 100 | 1.5, 4.1 | 6.6, 15.6 | 5.3, 12.7, with a prototype |
| 40; 400, through any node | 1.5, 4.1 | 7.0, 21.1 | Not measured |

The tail is the wait for the next epoch, which includes the batches that still run in the last one. So the target is met at 50 batches a second, and **missed at 400, and in larger sites** (3.4x and 3.1x).

## Model

`models/atomic-batch.pml` has two partitions, two overlapping attempts, two leader changes, three epochs, duplicated and delayed messages, timeouts at any time, and one optimistic or held multi-get.
Spin finds no violation in 20.1 million states, and catches all 16 mutations. It covers restarted intents, but not the queue, salvages or rollbacks. Both protocols were checked before they were coded.

The simulator's random workload sends batches and races multi-gets against them. Each protocol passed 300 seeds at its first run, of which 50 and 40 had a restore, rollback or lost majority in every round. Seed 0 catches a read that ignores locks, and seed 4 a home that releases its epoch early.

## Traps

- **A commit could fail after all.** After a restart of all replicas an increment starts a new run, which can push a record over 4 MiB. The check now assumes a new run. Pruning skips locked keys.
- **A refusal became `outcome_unknown`** (seed 10001219 at 42b0accf). A participant answered `site_behind` while the home handed over its leadership, and the home could not log its abort. A transient refusal proves that the participant
  has no intent and will get none, so that abort needs no log.
- **Outcomes expire, but an attempt need not end.** A home without a majority may probe hours later. Each partition therefore keeps the commits of its current epoch, which that home holds open.
- **Large records.** Parts are evaluated on the shard's thread, and a delete of a record of 3.5 MB takes 50 to 80 ms. One partition's records are limited to 4 MiB together.
- **`require: absent` created its record**, as an empty update does. In a batch it now only checks.
- **A rollback committed twice.** See [below](#rollbacks).
- A batch's version has the branch of its home only, so the home [always writes a delta](bugs/lost-batch-version-is-accepted.md).

## Rollbacks

A write in a disk image has the same dot in both histories, but an intent has none yet. So a commit after a restart of all replicas records its dots in the internal table `_batches`, starts counter runs of its own,
and a rejoin drops its entries if the other copy has the original. Our first condition would have lost a batch when the *original* history is the salvaged one, so a branch's id tells whether it follows a restart.

That first fix looked for the original only among the cluster's streamed epochs, and the random workload took its images between batches. It had four holes:

| Hole | Fix |
| --- | --- |
| The original came from an earlier salvage, under a salvage actor | `RepeatedCommits` searches the salvaged histories too |
| The cluster held the repetition, and the salvage the original | The rejoin removes the cluster's entries. A row can remove only what its context covers, so that partition's rows are joined records with the cluster's context. |
| Both histories had restarted | The records name their attempt, and the cluster's commit stays |
| The original history had *aborted* the attempt, as after a multi-get's hold. The rejoin dropped the repetition's values, but not its removals, so a field lost both values. | An intent that has survived a restart never commits first. If all have, the attempt is aborted. A repetition thus proves that every history commits. |

The last one came from reading the code. The restart is its own fence, since the log orders it with any late `Commit`. A `Commit` of an aborted attempt used to succeed, and must now fail, or a late recovery would force the others.

The dropped commit's history has replaced only its own copy of the values, so its later edits are concurrent with the kept one, as they would be after an image from a millisecond earlier. We found no exact mapping at an acceptable cost:

| Option | Why not |
| --- | --- |
| Every commit records its dots | An image can have any age, so they could never be pruned |
| Give the dots at the prepare | The stream would wait for each intent, and a commit in one history and an abort in the other would share a dot, with no fork to detect |
| Find the original's entries by their timestamp | It works for registers. A counter's total is replaced by the next increment, and a new run is named by the unknown dot. |

The rejoin now [finds them by their timestamp](bugs/deleted-batch-record-returns.md) where that works, and otherwise by [a bounded list of commits](bugs/rejoin-lacks-original-sequence.md).

Half of the random rollbacks now aim their image at a commit. The checker demands that such a batch is whole and counts once, and that later writes replace it.

## Cost

`BatchBenchmark` ran one site of three nodes with 48 partitions and a Java client, all on three cores of a machine with a load average of 40 to 70. It sent 400 single writes a second beside the batches.
Cells are ranges in ms over three rounds of 6 s, or 10 s for the first protocol. Every acknowledged increment was stored once.

| Batches | Single write p99 | Batch p50 | Batch p99 | Ratio of p99s | Ratio with the home last |
| --- | --- | --- | --- | --- | --- |
| 5 keys, 100/s | 6.0 to 9.4 | 4.1 to 6.1 | 12.6 to 22.6 | 2.1 to 2.5 | 2.6 to 2.8 |
| 100 keys, 10/s | 6.0 to 14.6 | 8.8 to 16.0 | 19.7 to 52.3 | 3.3 to 3.6 | 3.6 to 5.7 |
| 5 keys, one of 10 hot ones, 100/s | 5.9 to 6.9 | 3.9 to 4.9 | 13.6 to 16.0 | 2.3 to 2.6 | 2.9 to 4.1 |
| 5 keys, one shared by all, 50/s | 6.3 to 7.0 | 4.3 to 5.5 | 18.7 to 29.1 | 2.9 to 4.2 | 5.0 to 9.2 |

No request of these rounds failed. In the warm-up, 846 requests to the cold JVMs did, and none of them was applied. With the first protocol, 128 clients in a closed loop got 116 batches a second through one key, with no failure.

With the queue, at a46b7376, two more runs on three cores of a machine with a load average of 120 to 180 gave these ratios of p99s. No request failed after the warm-up.

| Batches | Batch p50 | Ratio in each of six rounds |
| --- | --- | --- |
| 5 keys, 100/s | 7.6 to 13.4 | 2.8, 3.0, 3.0, 3.2, 1.3, 3.5 |
| 5 keys, one shared by all, 50/s | 8.4 to 10.5 | 2.9, 2.9, 3.9, 2.5, 2.9, 2.7 |

So the target of 3 is narrowly missed there. The medians have about the same ratio, so it is the cost of two commits and the wait for an epoch, and no rare stall. The simulator gave 2.8 at 50 batches a second and 3.2 at 400 (`BatchLatencyBenchmark 3 1000 N`).
In the second run's warm-up, 635 increments were stored without an acknowledgment, and 860 had an unknown outcome. The first run had 40 such increments, and did not count the unknown ones.

Unused, batches cost a write and a get one test of an empty map each, and no message or store access. `RegistryMixBenchmark 3 2000` allocated 66,014 bytes per request against 65,998 before, with only the first compiler.
With both compilers it showed 2,000 to 2,700 bytes more in one run on a starved core; we suspect a later escape analysis, but did not confirm that.

## Contention

The first design used wait-die: an older batch waited for a lock, with its epoch, and a younger one aborted and retried after 2 to 64 ms. Any hold of a multi-get refused any batch.
Cancelling the waits of aborted attempts cut the longest batch of a burst from 3.4 to 1.9 s. But 3 of 2,400 new random seeds still failed requests in a healthy site, and earlier ones had too: 2133 and 3001 at b46ad0fc, and 10001691, 10002065 and 10002082 at 42b0accf.
They had a few keys, syncs of 9 to 15 ms, 10 to 30 batches a second and racing multi-gets. An aborted attempt keeps its other locks for two syncs, as long as a successful one, so retries used up the keys' time.

| Option | Verdict |
| --- | --- |
| One lock table for the site | A first attempt would not ask it, and would still abort the granted batch. It is also one more thing that can be down. |
| Reserve the partitions in ascending order | One round trip for each partition, and a multi-get may have hundreds |
| Let a batch start only when its keys are free | Not built. An attempt on a slow disk outlasts the epoch's grant, so each batch would also wait for a new epoch. |
| **Claims in each leader's memory, ordered by age, with up to three predecessors** | Chosen |

A first attempt still prepares at once, so an uncontended batch pays nothing. After a conflict, the batch **claims** its keys in all partitions, without the epoch and without a log entry. A claim keeps younger requests away, and is granted
when the older batches on its keys are all preparing, and are at most three. The batch then takes the epoch and waits behind those. Waits thus go only from younger to older requests.

Held multi-gets join the same order. An older claim ends a younger hold, because that multi-get may wait for the same batch in another partition. A claim expires after 800 ms unless its home repeats it, and decides no answer.

`BatchContentionBenchmark` sends batches of three of six keys to a simulated site for 10 s, each with three multi-gets and one single write. Cells are the longest latency in ms, before; after. One run each:

| Sync; batches/s | Batch | Multi-get | Single write | Lag of another key in the other site |
| --- | --- | --- | --- | --- |
| 13 ms; 10 | 85; 78 | 22; 41 | 43; 61 | 304; 305 |
| 13 ms; 30 | 473; 186 | 63; 291 | 95; 102 | 312; 359 |
| 13 ms; 45 | 4,058 with 5 failures; 1,200 | 255; 1,279 | 322; 128 | 411; 356 |
| 2 ms; 100 | 55; 28 | 15; 27 | 14; 22 | 210; 304 |
| 2 ms; 200 | 2,190; 62 | 50; 87 | 48; 25 | 313; 314 |

Twelve random seeds with 5 to 8 keys and syncs of 10 to 15 ms passed both before and after, so they show nothing. The five failing seeds pass, but take another course on the new code. Of 1,200 new seeds at 87aa53d1, none failed, but [later ones did](#what-the-queue-does-not-fix).

The price is that a multi-get of the hot keys now waits for the older batches, where it used to abort them.

### What the queue does not fix

Three later seeds still fail the check of availability: 10005271 and 10005682 at ff665730, and 7400007 at 036afd03 with `-DsiteOperationProbability=1 -DsiteOperations='ROLLBACK|DIVERGENCE|MAJORITY_LOSS'`. No answer is wrong.
In each, the median single write takes 60 to 420 ms, and the site gets about 10 to 20 batches a second. The median batch's latency rises steadily for about 10 s, to between 2.5 and 5.5 s. So more batches arrive than can commit one at a time,
and the first and third seed end with `overloaded`. We have no evidence that the queue has made such seeds rarer: 3 of 2,400 failed before it.

In 10005682 a multi-get got no answer in time. That delay is a regression of the queue. With 60 ms syncs and 20 batches a second, `BatchContentionBenchmark` gave a longest multi-get of 0.7 s before it and 3.0 to 4.8 s after it, while the failed batches fell only from 91 to 71 of 200. A waiting multi-get now [passes the batches](bugs/batch-queue-delays-multi-gets.md) that only have claims.

A prepare now [follows the previous commit](bugs/batch-backlog-gets-overloaded.md) into the log, and up to seven batches wait with the epoch. That load then fails no batch, but twice that load still does.
