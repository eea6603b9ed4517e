# Checking the promises of 0.3.0

## Problem

The authors' tests cover what the authors thought of. So a model that had written none of the product listed what the brief and the manual promise,
recorded what clients got while nodes and links failed, and compared the two. [fault-audit.md](fault-audit.md) has the earlier checks of this kind.

All runs used local clusters on three to seven shared, saturated cores, with only the first compiler. They say nothing about speed, or about the 5 minutes of a heal at full size.

## Runs

| Run | Commit | Cluster | Faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| A: `curie check`, 400 s, seed 1 | a46b7376 | 2 x 7 nodes, 2 shards, 64 partitions | All default kinds | 121,426 | 0 |
| B: `curie check`, 330 s, seed 2 | 0405677a | 2 x 3, 2 shards, TLS | Splits, a kill, node changes, rolling restarts, a drain, a rebuild, a salvage | 269,600 | 0 |
| C: `curie check`, 300 s with seed 3, and 60 s with seed 4 | 5ad66f04 | 3 x 3; 2 x 3 | Splits, kills, sites' crashes, a rollback and an added site; two failovers | 402,600; 151,959 | 0 |
| D: all features on one table, 400 s | a46b7376 | 3 x 3, 2 shards | 12 of: cuts with a backlog, a one-way cut, kills of one or two nodes, pauses, a wipe, a site's crash, a drain | 77,185 | 0 |
| D again, 110 s | 5ad66f04 | 2 x 7 | A kill, a pause, a wipe, a site's crash, a drain | 19,253 | 0 |
| E: rare matches and counts among 40,000 changing records | 1d2a07d3 | 2 x 3 | Two cuts with 20,000 changed records | 312 queries, 1,248 counts | 0 |
| F: erasures while a node lags by 70 MB | 27e3adb9 | 1 x 3 | Before, during and after its replay from the spool | 3 erasures | 0 |

`curie check` gives each feature a table of its own, so run D puts them on the same records. Batches move pairs of records in and out of a restricted token's region,
and write a marker only while a pair is outside. Every response to that token is searched for the marker: multi-gets, queries, pages of history, snapshots, and a feed of three
segments that moves between sites. Jobs are reverted in two sites at once, while all sites increment the same records. As a control, three faults were planted in the clients (a marker
inside the region, a skipped revert and an ignored deletion), and each was reported.

## Promises

| Promise | Checked by |
| --- | --- |
| An acknowledged write survives kills, wipes, and the restart of its cut-off site | A, B, C, D |
| A site without a majority refuses writes, and a refused write never appears | A |
| A site with a majority serves whatever links are cut | A, B, C |
| Gets, writes and `require` are linearizable per key; no effect precedes its cause; multi-gets are consistent | A, B, C |
| Another site accepts a version or context only once it has what that observed | A, B, C |
| No concurrent edit is dropped, nothing removed returns, and a retry applies once | A, B, C, D |
| All sites converge, and indexes equal a full scan | A to E. The final comparison of A and B took 3 and 4 s. |
| Each returned key matches; pages and scans return each key once; answers miss at most a second | A, B, C. D checks lookups by `Curie-After`, and E filters and large counts. |
| A batch is whole in gets, multi-gets and snapshots, applies once, and all its keys display the same winner | A, B, C, D |
| All reads of a snapshot agree, or fail with `snapshot_expired` | A, B, C. D compares name searches, sums and lookups with the snapshot's scan, and E pages and counts across a heal. |
| The history lists each write once, and is equal in all sites | A, B, C, D |
| A revert undoes only its job, keeps other edits, and applies once in two sites | D, with 434 jobs; 9,000 random histories in process |
| The feed misses nothing, in segments and in another site, and never regresses within a site | A, B, C, D |
| A restricted token neither reads nor writes outside its limits | A, B, C. D searched 34,493 responses. |
| Name searches and sums follow the merged record | A, B, C, D, E |
| The latest event time is displayed, and field types refuse only local writes | A, B, C |
| An erasure defeats other writes, and `purged` means that no file has the bytes | A, B and C for the first, F for the second |
| A drained site loses no request, and stays drained through a restart | B, D |
| A Java client leaves a site without a majority, and returns | C |
| A wiped site refuses clients until its first sync | B |
| The data of each release opens whole, and sites can be upgraded one at a time under load | [Upgrades](#upgrades) |

These were not checked here: power loss, packet loss, clock jumps, JWTs, the Python client, and five sites.

## Finds

| Find | Why earlier tests missed it | Fix |
| --- | --- | --- |
| After an upgrade from 0.2.0 or 480df3e4, all nodes of a site halted at every start, if a catch-up had ever created one of its records. Such a row starts with two zero bytes, which the new [value files](value-layout.md) took for their escape. | `bin/test-upgrade` has no long split, and the fixtures had no such row | 21150913 |
| Reverting a job in two sites at once doubled the record's hidden equal values: the job had replaced all of them, and each site restored all. After 14 jobs one field had 395 KB, and its revert took 5 s. On processes, reverts got no answer for 280 s. | Each test reverted one job, and equal values are not displayed | 41958101 |
| `curie check` reported two misses of `PAGING` on seven nodes, which the manual permits. A gateway whose first result had at most three keys treated the status as selective. | It was known, and listed as a limit of the checker | It first writes 24 fixed records of each status, so the check stays exact |

Our first guess about the reverts was that the machine had starved a background thread. A reader thread with 7 s of CPU, against 0.3 s for its neighbors, ruled that out.
One wrong alarm came from a marker of four capital letters, which appeared by chance in contexts and cursors.

## Upgrades

| Trial | 4f79e36 | 480df3e4 | 0.2.0 |
| --- | --- | --- | --- |
| `bin/test-upgrade` at 0405677a: three sites in turn under writes, and then more shards | Passed | Passed | Passed |
| At a46b7376: 15,400 records after two heals, compared before and after; then edits of all in a split, a wipe and a restart | Passed | Passed; halted before the fix | Passed |
| At a46b7376: a site is killed and upgraded at 18% of a catch-up, under load | Not run | Not run | Passed, with 6,010 writes; halted before the fix |

The last trial did not run for 0.1.0, because its writers send bulks with their own idempotency keys, which a site refuses for 21 minutes after that upgrade.

## Old reproductions

All 23 fault scripts and 149 reproductions of earlier bugs ran, at c7358cb6 and 27e3adb9, and the repetitions at later commits. The fault scripts all passed. Of the reproductions:

| Count | Result |
| --- | --- |
| 133 | Passed at once |
| 10 | Passed when repeated with more CPU, more ports or a longer timeout. Two of them had failed because we moved their directory. |
| 3 | Passed after a port to today's behavior. A `count` token now gets suppressed groups instead of 403, and two scripts sent their own idempotency keys after an upgrade from 0.1.0. |
| 1 | Two of its four cases expect that a `set` of the value read writes nothing. `ProtectedWriteScenarioTest.setOfTheValueThatWasReadConflictsWithAConcurrentSet` replaces them. |
| 1 | Shows the documented limit of [a counter that 0.1.0 pruned](../docs/install.md#data-of-release-010) |
| 1 | The rejoin of a deposed leader did not reach its trigger in three attempts, so only unit tests cover that fix |

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `SurvivingLogs` | A batch's part might be lost if any partition lost its intent, and a retry might decide a write if a batch ever had its key | Looser than the manual. A part whose own commit survives must now remain, and only an earlier batch excuses the retry. 24 seeds with lost majorities pass. |
| The simulator's check of 412 | Exempted every `keep` | Too wide. Only a site that was wiped may refuse it now. We also tried to check each 412 of a `keep` without `require`, but an edit of a replaced counter rightly gets that too. |
| `Workload`, `Simulation`, `Schema`, `JavaTransport`, `RecordHistoryChecker` | Add batches, history and its later pages | Stricter |
| `IncrementalBackupCheck` | An erased record's history need not be listed | As strict: the erasure itself must be |
| `BenchCommandTest` | A second heal runs instead of being refused | New behavior, asserted exactly |
| `RegistryMixBenchmark` | Shorter windows and a cost per frame | It asserts nothing. Its figures before and after are not comparable. |
| The mutations `context-ahead-of-site` and `release-is-confirmed` | New context lines | They break the same conditions |
| `Write.isInImage` | A history may list a batch that ran in a rollback's image twice. | Accepted, because no batch ran in an image before. A revert of such a batch subtracts once. |
| `SnapshotChecker` | Excuses an expiry after two refills of one partition | It also counted replays from the spool, which lose no snapshot. Fixed. |
