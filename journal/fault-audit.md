# Checking the fault fixes independently

## Problem

A fix can pass its one reproduction and miss its kind, and a changed test can hide a fault. So a model that had written none of the fixes
tried new variants on local clusters, working from the manual, and read the changes to existing tests and checkers since 0.1.0.

## Variants

| Kind | Tried | Result |
| --- | --- | --- |
| Stale forms | HTTP, bulk, CLI, Java, CSV, JSON Lines and the console; 34 writes without a valid context | A read with `fields` let a write erase unread fields, a stale Keep recreated a deleted record, and a mistyped discard succeeded. These are fixed. The fix for [opposite choices](safe-writes.md#discarding-values) revived removed values, and was reverted. |
| Damaged node | Zeroed or cut log, lost directory or manifest, swapped or foreign stores and logs | Nine of nine were refilled or refused, with no wrong read |
| Tokens | Revocation during a pause, restart or waiting feed; chains of restores; secret rotation; six counts that list values | A rotation removed the token's expiry. Fixed. |
| Dropping a table | Concurrent write, recreation and erasure; insufficient role | `--delete-all-records` deleted everything and was then forbidden. Fixed. |
| Rollback | Cursor, context and token from the lost branch | `set` replaced a value that reused its context's dot. Fixed; see also [what remains](open-problems.md). |
| Large requests | Nine products of sizes, on 256 MiB | No node exited. Thousands of operations on one large record ran for over 40 s, and left other writers gaps of up to 5.9 s on an overloaded machine. They were [refused writes](products-of-sizes.md#refused-writes), which are fixed. |
| Connections | 1,100 idle, abandoned, unfinished, unread or waiting | Only unread responses of 3 MB delayed another client: by 4.2 s, and by over 5 s in another run |
| Failover | Paused site, lost majority, dead at the start | Writing resumed within 8, 21 and 5 s of the client's start |
| Heal, salvage, full disk, endpoints, unchanged definitions, import | A restart during a heal, before a salvage and with a full disk; swapped endpoints; ambiguous cells | No fault |
| Salvage under writes | A cut-off site with one node left; a serving site behind a one-way cut, with a restart in the rejoin and a repeated rejoin | All 7,099 acknowledged writes survived, with exact counters |
| Adding a site under writes | A second site; a third during a split, restarted at once | No lost write, and no revived record or token. One early query got `index_building`. |
| Rotating the authority | All stages on 2 x 3 nodes under writes; a repeated stage and one out of order; restarts afterwards | No write failed during the stages |
| `count` tokens | 13 counts with `filter`, `include_conflicts` and two `group_by` fields, with and without `--field` | No value in a small group was listed without permission |
| Upgrade during a heal | 0.1.0 killed at 61% and 63% of both transfers, with 20,000 conflicting records | Every record, counter and count was exact |
| Large records in a heal | `ExtremeSizesTest`; 192 partitions; a short cut | Nodes ran out of heap, for [two reasons](products-of-sizes.md#the-other-site). Fixed. |

Two results were accepted, because they lose no data and are visible. A token that one site issues by rotation outlives another site's
concurrent revocation of its name ([since fixed](catalog-and-tokens.md#tokens)). An empty table that one site recreates is hidden by another site's concurrent drop.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `WriteAheadLogTest` | Corrupts the last frame too, but only 5 of 8 blocks | Stricter and looser. It covers the whole segment again. |
| The simulator's log segment | 32 to 256 KiB, after `FullDiskScenarioTest` failed | As strict: frames grew eightfold, so it holds 64 as before. The scenario fails with 8 blocks and passes with 12, 16 and 32; a real segment has 2,048. Under light load, reads lasted for all of 300 s even with 8, so a full node does not use up its segment over time. |
| `IndexChecker`, `LookupChecker` | No exemption for `indexing`; may miss another site's last second | Looser by exactly the new query rule. Local writes, `Curie-After` and final reads stay exact. |
| The simulator's `History` | A write on no surviving disk may be lost | Stricter: clients were paused before |
| The simulator's rollback | Forgets contexts, and waits twice as long before the restart | Avoided a real gap, which is [now closed](contexts.md#contexts-across-a-rollback) |
| `FailoverTest` | A write of unknown outcome ends at the failover | New behavior. It still must not reach the second site. |
| `CatalogTest`, `CompatibilityTest` | A restarted node and a restored token are refused at first | The old expectations were the faults |
| `RecordPropertyTest` | Compares with the specification without value ids | As strict: ids are new |
| `RowReaderTest` | `04.03.2026` left the accepted dates | The old expectation was a guess |
| `AdmissionControlTest` | Small requests pass an oversized one | New behavior, tested at its boundary |
| `curie check`, some API scripts | Declare `require_context: false` | As strict, but the history check never uses a table with safe writes |
| `BackgroundQueueTest`, `ReplayPacerTest`, `SnapshotPacingTest`, three of `QueryTest` | Deleted with their mechanisms | `WorkSchedulerTest`, `CatchUpRoundsTest`, `SnapshotTransferTest` and `HealQueryTest` cover the successors |

A second review, by a model that had written none of these changes, covered the later ones:

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `History` | Ignored conflict ids in all runs | Too wide; it compares them again until a salvage. A rejoin does change them, but alike in all sites. On real nodes, a `discard` from before the rejoin got `site_behind`, and old ids with a new context had no effect. |
| `CatchUpRoundsTest` | Loss from 0.3 to 0.45, 500 to 600 rows, one writer | Loss and rows only lengthen the rounds: with 0.3, 500 rows and two writers, visibility held, but the rounds took 22 s of the required 35. One writer was looser, so it runs with two as well. |
| `CatchUpSourceTest` | A new source continues the catch-up | Stricter: both sources, and one catch-up id |
| `SnapshotTransferTest` | Replaces the check of an urgency flag | Stricter: a refill under writes must end with one transfer per group. `OverloadTest` covers its yielding to requests. |
| `ExtremeSizesTest` | Probe timeout from 3 to 5 s | Looser. It is 3 s again, except for the largest single update, which remains [open](open-problems.md#large-requests-and-overload). |
| `OverloadTest` | Heals a quarter of the keys | Looser, and the fault remains [open](open-problems.md#background-work). A second case heals half, and allows only `overloaded`. |
| The simulator's `Workload` | Retries no write with a version from before a rollback | Looser: it avoids an [open](open-problems.md) fault |
| The simulator's safe tables | New rules | Stricter, but any write without a context may be refused |
| `QueryChecker`, `IndexChecker`, `ExactnessProbe`, `ServerTest`; contexts across a rollback | More assertions, fewer exemptions | Stricter |
| `ShardLoopTest` | No case for sibling shards | As strict: their messages no longer pass the pacer |

## Third review

A model that had written none of the changes after `19aaace8` repeated both checks. It wrote the fixes named below, which nobody else has reviewed.

### Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `restartsWithIntactDisksNeedOnlyMajority` | Its crash no longer garbles a block | Looser, but the old demand [contradicts durability](log-tail.md). Nothing then bounded a restart after garbled blocks, so a new case demands a leader within the same 1.5 s once all three nodes return. |
| `verifyDamagedReplicaAbstains`, `WriteAheadLogTest` | Sync the end mark before the damage | As strict: `MemoryDisk.damage` did that itself. New cases lose the mark. |
| The simulator's `FieldChecker` | A concurrent discard may keep a value | Looser by exactly the new rule, since it knows what each write observed. It also demands that a kept value stays. |
| `EditChecker` | The same | Too wide: any discard in another site counted as concurrent, however late. One whose read shows a later write of the first site no longer does. Without such a write, clients cannot tell. |
| `OutcomeChecker` | Allows 412 for a discard, and 428 without a context | As strict for the old workloads. It would accept needless refusals of the new one; the simulator's `RefusalChecker` rejects those with 428. |
| `staleDiscardRestoresNothingAndSparesNewerValues` | The delta may hold a resolution | As strict: it still holds no value, and a property test now checks that no write restores one |
| `CatalogScenarioTest` | A revocation ends a concurrent rotation's token too | Stricter |
| `SimulatedCluster.restoreSite` | Lets local messages arrive at the stopped nodes | As strict: no connection outlives its process |
| `CatchUpRoundsTest` | 700 records instead of 600 | As strict: more work under the same limits |
| The checker's `HttpTransport` | Its timeout counted only the time between two bytes | Looser. It is a deadline again. |
| `UnevenLoadTest`, three cases of `PlacementTest`; `FlushPacerTest`, `ShardLoopTest` | Deleted with their mechanisms | Accepted. `SlowNodeTest` covers the weights, but nothing separates two busy partitions of a leader that is not slow. |
| `SendWindowTest`'s case of a large transmission | Moved to `LargeMessageLimitTest` | As strict for the bound, and per site. An abandoned message now holds the limit for 5 s instead of not at all. Its use by the senders has no unit test. |
| `IndexModelTest` | Its model used the join under test | Looser. It compares with the source's record again. |
| `ConvergenceChecker` | Follows a scan's cursor | As strict. `ScriptedCluster.scan` read only the first page, so a short one could pass for an empty site; it follows the cursor too. |
| `HealQueryTest`, `OverloadTest` | Keep cached records, while other scenarios read the disk | As before. `OverloadTest` allows no failed request again. |
| `keepsFreeSegmentsForOneCheckpointInterval` | The log may shrink over 50 checkpoints instead of one | Looser, by design: it now frees one segment per checkpoint, so a burst's disk space returns slowly |
| `WritePacerTest` | Checkpoints 1.5 times as large for the same rates | As strict: exact rates, for a factor of 2 instead of 3 |
| `TestSupport` | Ports outside the ephemeral range | As strict: no assertion or timeout changed |
| `RaftTest`, `FailoverTest`, `FileDiskTest` | Abstentions, a second version, checksummed blank sectors | New behavior, asserted exactly |
| `History`, `Workload`, `SiteClient`, `SiteOperations`, `ProtectedWritePropertyTest`, `TermDirectoryTest`, `RollbackTest` | Fewer exemptions | Stricter |
| `SiteClient` in `a215241` | A healthy site may answer `outcome_unknown` | Too wide then. We confirm the [earlier verdict](simulation-checker.md#review-of-three-allowances): it now needs a foreign context and a node that has just exited, when an attempt's outcome really is unknown. |

### Variants

| Kind | Tried | Result |
| --- | --- | --- |
| Concurrent discards | 19 records on three sites, through HTTP, the CLI and Java: registers, objects, sets and counters, beside increments, adds, replacements and removals. Then a restart, two indexes with `include_conflicts`, the conflict list, exports, the feed, `restore-table` and a restore of all sites. | All exact. Java's `resolve` did not accept the paths that `getConflicts` returns. Fixed. |
| Traces of a discarded value | Erasure, delete, replacement and a table's drop; the bytes were searched in a new backup, and after the erasure in all nodes' files | A delete that saw only the kept value [left the other out of a drop's reach](safe-writes.md#discarding-values). Fixed. |
| Rollback | ETags after an increment, an add and an unset; versions from writes, reads, bulks, multi-gets and a third site; lists of versions; ETags after the rejoin | Each branch refused all of the other's |
| Rollback and a catch-up | Three scenarios in the simulator | [All three mixed the branches](rollback-admission.md#catch-ups). Fixed. |
| Rejoin of a deposed leader | A replaced `unset`, and a value that a second dead site removed too | Both were [wrong](ending-incarnations.md#reading-a-site-without-a-quorum). Fixed, with unit tests; no cluster scenario reaches them. |
| Token rotation | Five names across a three-way split: two rotations against a revocation, chains without grace, a recreated name; again after a rollback and rejoin | All 18 tokens were right in all sites |
| Damaged log tail | With the other copy down: zeros, one bit, a truncation and a misplaced block under an older end mark; blank blocks with the mark and without one | Six of six answered 503 and kept the write |
| Stale forms | A nested edit, a removed field, a set and a counter at once, after a restart, through HTTP, bulk, the CLI, Java and import; a stale delete; forms around discards | No fault |
| Dashboards, import and lifecycle, from the manual | `in` with ranges and filters, buckets, arrays of objects; missing values, generated and composite keys; a drop across a split; expiry; a new certificate, authority and secret; status without a majority | An import loses `deleted_concurrently` of a record without fields, which remains [open](open-problems.md) |
| Upgrade from 0.1.0 under writes, then two shards | The steps of `bin/test-upgrade` | 3,622 writes acknowledged and 3,622 stored, both times |

## Value files, backups and the changed tests of 0.3.0

A model that had written none of `32b119a3..b2c46e8e` ran two sites of three processes, with 10,000 records of 0.5 to 5 KB. It compared every multi-get, and the final scans, with an exact model.

| Trial | Result |
| --- | --- |
| 7 kills of a node or site as a value file appeared, and a disk that filled at such a moment; 200,000 writes | No wrong read, and all replicas equal |
| Value files that were deleted (twice), truncated (twice) or overwritten in 30 places | Each shard was quarantined and refilled. 70,580 reads were right. |
| 406 erasures in 6 bulks, three of them with a kill or the full disk | Once a site said `purged`, `grep` found no former value of those keys in its files. Before, it found them in value files. |
| Full and incremental backups with two assistants; `restore-table`; a restore in three parts, of which one was killed and repeated | Equal to the model |
| 0.2.0 killed during a split after about 1,100 random writes of all kinds, twice, and started as 0.3.0 | Both sites showed the records that they had shown before. Checkpoints held an unknown share of the writes. |
| 450 queries and counts with `similar` on 1,500 names of 7 letters from four scripts, two of them outside the BMP | Equal to a textbook implementation of the distance |

The suspected difference in the replay of old writes was not reproduced. By the code, a write must add over 4 MiB, and an amount between two replicas' encoded sizes of its record. Any such write grows the record, and is
refused either way, unless it is a restore or assigns existing counters.

`SlowStoreTest.longerWriteBacklogFailsNoRequest` now fails for 19 of 100 seeds, not 4: 11 refuse writes, and in 8 a read takes 0.5 to 1.1 s. The [smaller reserve](apply-backpressure.md#the-reserve-follows-the-buffers-size) is the likely cause.
No refused write appeared. The test's write buffer has 3 KB, so production sizes are affected only while a snapshot has shrunk the buffer below 1 MiB.

| Changed test | Verdict |
| --- | --- |
| `ExamplesTest` | As strict. `test_retries.py` checks the same header through the client's public interface, and `.ci/run` runs it. |
| `FeedConsumer`, `Workload`, `Backups`, `QueryModelTest` | Stricter: they add segments, sites, functions and conditions, and drop no check. The workload never replaced an index; it now does. |
| `ResumedCommandTest`, `SequenceLogTest`, `HeapEstimator` | The deleted cases tested code that was deleted with them. `LargeAdmissionTest` bounds the growth of the buffers instead of their size, and more tightly. |
| `FatalErrorTest`, `DamagedSiteTest` | As strict. They damage value files now, and `RocksStorageTest` still damages RocksDB's. |
| `RecoveryTest.erasedValuesLeaveEveryFile` | Unchanged, but weaker: its record is too small for a value file. It now also erases a large one, in a bulk. |

## Snapshots, batches and history

The same model read each feature for ways to break a promise, and ran it on two sites of three or seven processes, with cuts, kills, pauses, wipes, restarts of a site and node changes.
Kills and second cuts also fell inside catch-ups of about 20,000 keys.

| Trial | Result |
| --- | --- |
| Over 900 reports, each on a new or a minute-old snapshot. Counts, sums, pages and multi-gets were compared with its scan. | No difference, and no erased record |
| 20,571 atomic transfers among 10 hot keys, with retries. Multi-gets, pairs of gets, snapshots, backups and the final state had to hold whole batches, and each refused one had to be absent. | No violation |
| The histories of those keys in both sites, and after a restore of all sites from a chain of backups | Equal, with one entry per write |
| 14,700 records reverted in one site, and in two during a split, against a table that never got the job | Led to the last finds below |

| Find, all before a release | Why the authors' tests missed it |
| --- | --- |
| An erasure left history in value files, although the site said `purged` | The simulator has no value files, and the purge looked only for rows that remain |
| A batch's check `"require": "absent"` created an empty record | Only `exists` and `unchanged` were tested as pure checks |
| A revert doubled a counter that the job had removed in two sites, and kept half of a record that it had created in two | The job wrote a record in one site at a time |
| A revert subtracted from a counter that had been replaced while the history was off | Only registers were compared with the record |
| A revert did not restore a record that a user and the job had created concurrently, and the job had then deleted | 4 of 1,500 random cases |

One wrong alarm: a site that had purged during a cut still said `purged` just before the other site's concurrent writes reached its log. It then purged again, as the manual says.

The changed `OutageScenarioTest` tested only a busy site, and now tests an idle one again. The changes to `ExamplesTest`, `RecoveryTest` and `InterruptedBatchTest` keep their strictness.

One node with a heap of 300 MiB exited with `OutOfMemoryError` around a catch-up, in 1 of about 18 such heals. Others needed full collections, which left 181 and 207 MiB. In a dump of one of those runs,
two clients' snapshots retained 80 MiB of write buffers, the cache had 60, the live buffers 25, and 29 were the unused ends of regions. The exit itself has no dump, and no control ran without snapshots.
Those buffers are [now bounded](snapshots.md#retained-write-buffers). The exit was not reproduced, so the bound is not shown to prevent it.
