# Checking the changes of 0.4.0

## Problem

0.4.0 changes the paths of queries, reads, replication and the audit log at once. A model that wrote none of that code read each large change, and tested it against the
[promises](promise-check.md#promises) while it landed. All runs used one saturated machine, so they say nothing about speed.

## What the random seeds lacked

Half of the seeds now draw a threshold for large sites that their sites reach, and one in 20 has 12 nodes and 64 partitions. Slow logs, machines and links are faults.

A restricted token's count that included other regions, planted as a control, survived about ten seeds. So seeds now send restricted queries and counts, and bursts through one gateway,
which share a bundle. They also compare queries and counts exactly after convergence. A first form of that comparison caught the planted bug at the sixth seed.

## Seeds

| Commits | Options | Seeds | Failed |
| --- | --- | --- | --- |
| a2d3a530 to 407a57d9 | Default; 289 with uncommitted workloads that landed later | 693 | 20004093 |
| a930fa60 | `-DlargeSites` | 26 | None |
| 9134abea | `-Devacuation=true` | 35 | None |
| dbc64725 | Reverts, and a site operation in every round | 20 | 20010017 |
| 407a57d9 | Reverts, and a rollback or divergence in every round | 17 | None |
| 23d9f6e2 | Default; the same reverts; `-Dupgrade=true` | 156; 23; 46 | None |

Four differential tests in the simulator found no difference: 4,108 writes to regional survivors, 4,308 queries in a small and a large site, 256 racing drops, and 3,600 shared counts under 12 restrictions.

## Real processes

The clients recorded each request and answer while nodes were killed, paused, wiped and drained, and links were cut or delayed. No run had a lost write or a wrong answer.

| Run | Commit | Sites' nodes | Size |
| --- | --- | --- | --- |
| Histories, during a rolling upgrade from 0.3.1 | a2d3a530 | 7, 3 | 13,092 operations, 40 faults |
| Histories, with an upgraded site, one of 0.3.1 and one in between | 54f85c48 | 7, 3, 3 | 23,393 operations, 71 faults |
| Histories, with rotating pauses and delays against suffix reads | 3b98cd25 | 7, 3 | 8,667 operations, 48 faults |
| All features on one table, with both releases | 84e3167e | 3, 3, 3 | 5,808 operations, 49 faults |
| All features, during a rolling upgrade | 48583f52 | 7, 3 | 6,953 operations, 41 faults |
| `curie check --reverts` | a930fa60 | 3, 3, 3 | 114,456 operations |
| Queries, counts and lookups against a model | 23b5fa77 | 7, 7 | About 166,000 assertions and 3,150 lookups |
| Replication against a model | a4dc3803 | 3, 3, 3 | 86,519 writes, 136,061 checks of records |
| Erasures, and searches of all files | dbc64725 | 3, 3 | 63,304 writes, 15 erasures, 35 searches |
| The audit log after `kill -9` | | | 6,804 answered keys and 2,406 stored writes, all logged |
| The Java clients of both releases during a rolling upgrade | | 7 | About 130,000 operations |
| A table's copy against its source, with three kills | 00eee199 | | 500 keys, 3,309 writes |
| Erasures during a table's copy, and a search of all files | 48583f52 | 1, 1 | 238 of 20,000 keys; the search found all others |

Two runs had 11 and 6 refusals that their checker did not excuse. Both times, a whole site was still starting on saturated cores.

## Findings

| Finding | Outcome |
| --- | --- |
| An edit without an event time got `type_mismatch` beside a value that a timed `null` hides | Fixed in e76f44ec |
| Seed 20010017: a revert after a rollback subtracted an increment twice | [Refused](unproven-reverts.md#diverged-sites) since f9b9c0e9 |
| Seed 20004093: an empty replica got its snapshot before the one that completes the majority | [Open](open-problems.md#simulator) |
| An evacuation made a drain fail with a misleading message | Fixed in dd8aa192 |
| The longer timeout of the backlog left the AOT cache's training without a catch-up | Fixed in 1f916018 |
| In a table's copy, a [regional survivor](regional-survivors.md) has an empty history for its region's tokens | Stated in [the manual](../docs/backup.md) |

## Not checked

- TLS, the AOT cache and the release archive.
- A power failure on real disks, and the turns of queries under a real load.
