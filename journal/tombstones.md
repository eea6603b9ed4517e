# A tombstone for every delete

## Problem

Only the delete of a marked or kept record left a tombstone. A first delete and an `unset` of the same fields could therefore leave
[equal states](bugs/keep-hides-concurrent-delete.md), and a concurrent `keep` had to get one of them wrong: it hid the delete, or the `unset` marked the record.
Two tests that were expected to fail showed both. Nothing but our own design required that a delete leave no trace.

## Options

| Option | Result |
| --- | --- |
| Infer the delete from the fields that are gone, with [hash lists](bugs/unsets-mark-kept-record.md) (0.2.0) | Wrong in the two cases above |
| A trace of each `unset` instead | Shown to be insufficient |
| Find the delete in the change index | Not built: the mark must be a function of the record alone, and the tombstone's cost gave no reason to |
| A tombstone that is pruned apart from the counter floors | Not measured: it adds a log entry and a row write to those for each incrementing site |
| A tombstone with which the floors wait (chosen) | One command removes the whole row |

## Decision

Each delete adds a `TOMBSTONE` entry. A record without a creation is marked unless it has a confirmation and no tombstone. A `keep` removes the tombstones that its site
has seen, and stores no hashes. `LiveValuesModel` lost its three exceptions, and now demands the exact mark.

- A stale delete that removes nothing from a recreated key writes no tombstone. It would fail other writers' `require: unchanged`.
- A marked record needs its tombstone until a `keep`, so it is left out of the pruner's list. Otherwise the conflicts of a long split would slow all pruning.
- A rejoin recreates a pruned tombstone for an unmarked record too, because its `keep` may still be on its way.

## Measurements

The simulator ran five sites of three nodes with 12 partitions, 4,000 registry cases and their three indexes. It sent 45,000 operations of the registry mix at 9,000/s,
deleted all cases at 4,000/s, and then did so again for cases without a counter. The figures are per operation, over all 15 nodes and the simulator itself, and include the pruning.
Each cell has seeds 1, 2 and 3. Both versions ran side by side on busy cores, so CPU times differ by about 10% from noise alone. RocksDB's own work is not included.

| Workload | Version | Store writes | Allocated KB | CPU µs |
| --- | --- | --- | --- | --- |
| Registry mix | Before | 11.59, 11.37, 11.54 | 196, 194, 195 | 490, 450, 400 |
| | After | 11.57, 11.35, 11.53 | 196, 194, 194 | 521, 446, 391 |
| Deletes of cases | Before | 148, 145, 146 | 745, 667, 666 | 1,882, 1,433, 1,316 |
| | After | 145, 143, 144 | 667, 613, 608 | 1,512, 1,368, 1,189 |
| Deletes without a counter | Before | 106, 107, 107 | 511, 518, 515 | 1,123, 1,010, 888 |
| | After | 151, 152, 152 | 602, 606, 605 | 1,411, 1,070, 1,043 |

We expected the registry mix to pay. It does not, because a case has a counter, whose floor already needed a row and a pruning. A record without a counter now costs
the same: three more store writes per replica, and 18% more allocation. No tombstone remained three seconds after the last delete.

## What did not go as planned

- The hash lists could not be deleted. Replicas must replay a logged write of format version 3 to the same bytes, and its stored confirmations decide marks.
  They are now in `Version3Existence`. All 121,619 random writes that 0.2.0 evaluated replayed to the same delta or error; `version3-writes.csv` holds a sample.
- `Baseline.mayBeDeleted` and a context's oldest sequences stay too. A context never expires, so it outlives the tombstone.
- After a site is rebuilt, every tombstone waits for `site retire`, since the lost incarnation's backup or salvage may hold a `keep`. Two scripted scenarios wiped
  a site, never retired it, and expected no deleted record to remain. They now check the records, retire the incarnation, and then demand that.
- A split keeps one small row per deleted key until the heal, and scans step over those rows. That was not measured.
