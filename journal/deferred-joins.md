# Joining staged rows outside the log's order

## Problem

Under load a heal took five times as long as without, and the p99 rose up to 33 times. A profile of 32b119a3 showed one cause of both. A `StageRows` entry joined its 64 rows
when it was applied, in 2.3 to 2.7 ms that no request could interrupt, and each of a shard's groups could have one such entry in flight. A lower
[background share](work-scheduler.md) made those delays rarer, but no shorter. So requests stayed late, and the share stayed at its minimum.

## Decision

Applying the entry only queues its joins. Each replica runs them in background slices, and the step that grants the entry's credit waits behind them. A join changes only the
[hidden version](prepared-records.md) of a record, so no read needs it.

**Deferring is a local choice that no command's result depends on.** The entry therefore keeps its meaning, also in the logs of earlier releases, and a replica whose queue is full joins at once.

| Condition | Reason | Test |
| --- | --- | --- |
| Only a join whose plan is still valid and has an effect is deferred | The change feed lists exactly the keys that change, at equal positions on all replicas | `DeferredJoinsTest` |
| A key's join runs before any change to that key | Its plan and its causal context are those of its log position | The same |
| The queue drains before an admission, an abort, a new round and a step of a sweep | They publish, count or plan from the hidden versions. The drain runs in parts of bounded size. | The same |
| Checkpoints and snapshots hold the queue, without the plans | A drain would stall each checkpoint | The same |
| The queue drains before a step of the scrub | A row with only a hidden version counts toward the end of the compared range | None that fails without it. `ScrubDuringHealTest` also passes without the drain, probably because the step's credit waits for the joins. |
| A salvage runs a key's join before it reads the hidden version | It must know what the catch-up removes | `SalvagedRemovalsTest` |
| Credit follows the joins | It paces the leader by the slowest replica | `WorkSchedulerTest` |

A leader reports a round as staged only once its own queue is empty, so the drain before an admission usually finds nothing.

## Measurements

`HealLatencyBenchmark 1 12 20000 14000`, and the same with seed 2, in simulated time: 12 partitions, 20,000 rows and 14,000 requests a second. The normal p99 is 2.7 ms.

| | Heal | Windows of 250 ms during the transfer, p99 | p99 until 2 s after the admission |
| --- | --- | --- | --- |
| Joined when applied | 14.4, 14.3 s | Every other one 31 to 54 ms | 42, 31 ms |
| Deferred | 4.9, 5.0 s | 3.1 to 4.8 ms | 11, 11 ms |

## The spike at the admission

With deferred joins, the windows after the admission still had a p99 of up to 28 ms. Two changes, together with the [merges on reader threads](leaf-merges.md), lowered that to 14 ms, the whole heal's p99
from 11.2 to 8.6 ms, and the heal to 4.5 s, with seed 1. They were not measured one by one.

- **The write-back is deferred too.** An entry only checks that it is not the last step, and adds its keys to a count that background slices work off. The last step runs with its entry, since it changes the phase.
- **Cached records stay cached.** The admission used to drop every changed record from the cache, so a shard's reads tripled. A join into a cached record now caches its bytes, and the first access after the
  admission applies them. Joining at once, as a prototype did, would decode every cached record, also those that nobody reads. A record that was first cached after its join is read again, but on a loader thread.

**No load moves for a short delay.** With 12 partitions, every leadership that was lost during a heal was a planned transfer, after one second of delay. During a catch-up and for 5 s after it,
a shard must now be [slow](load-balance.md) for 5 s. A silent shard loses its load as quickly as before.

## Late credit

A leader used to assume a grant after one second, in case it was lost. Once grants queue for longer than that, each group appends an entry a second, whatever the share: with 512 partitions
per shard, 535 grants expired in one heal of 32b119a3. Deferred joins only lengthen that queue. The leader now asks for a late grant each second, and a member repeats its grant only if it has none queued.
A member whose store is behind answers too, so that one stuck disk cannot stop the others. `BackgroundCreditTest` has a late and a lost grant.

## Rejected

- **Deferring every join, and listing a key unless its plan has no effect.** A prototype on 32b119a3 did that. A plan without effect can be outdated by a third site's delta that the
  source has since overwritten, and a restore, which has no plans, would list every key. It also changes the meaning of logged entries.
- **A fixed share of 0.3.** With that prototype's benchmark it halved the heal, and doubled the p99 to 37 ms.
- **One credit window per shard instead of per group.** The write-back took 21 s instead of 4.

## Limits

A restore's rows, a full sync's sweep, rows whose plans exceed 64 KiB per chunk, and keys that were written between the plan and the entry are still joined when the entry is applied.
