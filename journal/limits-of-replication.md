# Limits of replication

## Problem

The journal named several behaviors as limits without saying whether a fix exists. A limit is final only if two histories leave the same state but need different results, or if its fix would break an invariant. An independent check tested each argument below against that criterion, and the last section lists its verdicts.

## Times and feeds

**`as_of`** now [withstands two fast clocks and waits for a retirement](bugs/as-of-ignores-salvage-and-majority.md). Two cases remain. If at least half of the known sites' clocks are equally fast, the run equals one in which the others are slow. That is no proof, because the minimum of all known clocks is safe in both. It would let one slow clock hold back every site's times, and was not built. A salvage that rejoins after its incarnation's retirement equals, until then, a site that was destroyed, after which the time must advance.

**A feed that changes its site** [expires at the retirement](bugs/moved-feed-keeps-lost-writes.md) if it may have delivered a lost write. Before that, the old site may be cut off or destroyed, with the same messages, and in the first case its writes still arrive. That decides only the time of the expiry. Answering `site_behind` until the new site has the delivered writes would be safe in both cases. It would stop a moved feed for the whole outage, and was not built.

## Removed values that return

**Discards that leave no value** list the conflict again. Each site was told that the value which it kept stays, so hiding both would lose two acknowledged values, and hiding one would overrule a choice unseen. See [the options](safe-writes.md#discarding-values).

**An imported counter edit** that one site deletes survives through its copy in another. That copy is an acknowledged write which the delete did not observe. Only an observing write removes a value. That is a choice: the copies share an increment id and are concurrent with the delete, so a prunable floor for that id could remove both. It was not built.

**A second import of one file** adds back an edit that a user has removed. In one history the file was imported and the user removed its value. In another the user removed the exported value, and the import is the first. Both leave the same entries, and the second must keep the edit. For an unchanged file, one hash for each import and table would tell them apart. Only a file that was edited between its imports needs a trace in each record, which could never be pruned, because a file has any age.

**An index that one site drops** stays if another creates its table again in the same split. The creation is a concurrent write of that table's definitions, which survives like any edit beside a delete. No answer is wrong, and the drop can be repeated.

## Metadata that stays

| Metadata | Decision |
| --- | --- |
| Tombstones after a mass delete | An order of deletes that stopped their pruning is fixed. An independent tester then saw all 1,000,000 of a split pruned in 349 s. |
| Tombstones after a rebuild | They wait for the retirement. Until then a salvage may bring a `keep` that the delete had not observed, and [nothing else shows the delete](tombstones.md). |
| Branch histories | A disk image, a backup or a context of any age must be told from the present branch, and [an unknown id can be neither accepted nor refused](bugs/rollback-merges-silently.md). |
| Times of removed set elements | Those beyond 256 are pruned only once all sites have them, like other floors with details. An earlier pruning was not tried. |
| Discarded values | A retired site may rejoin with the opposite choice, and both values must then be listed. They go with their field. |

## Stalls in one step

| Step | Decision |
| --- | --- |
| A pin indexes the backlog | [Fixed](bugs/catch-up-work-is-unbounded.md) |
| An admission that 0.2.0 logged lists its keys | [An index in the store was built and rejected](bounded-admissions.md#admissions-of-release-020). It occurs at most once, during an upgrade. |
| A node with a corrupt frame and a full disk copies the later log | [Not changed](bugs/gap-on-full-disk-blocks-start.md). Holding the entries in memory was rejected, and a copy in parts was not tried. |

## Verdicts of the independent check

| Argument | Verdict |
| --- | --- |
| `as_of` with half of the clocks fast | Not shown: a fix exists, and costs freshness. |
| A salvage after the retirement | Sound. |
| A moved feed | Sound for the time of the expiry. Holding the move is possible, and costs availability. |
| Discards that leave no value, and the dropped index | Sound, and promised by the manual. |
| An imported counter edit | Consistent with the merge rules, but a fix exists. |
| A second import of one file | Overstated: it holds only for a file that was edited in between. |
| Metadata that stays | Sound. |
| The copy of the log on a full disk | No proof, because a copy in parts was not tried. |
