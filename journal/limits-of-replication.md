# Limits of replication

## Problem

The journal named several behaviors as limits without saying whether a fix exists. A limit is final only if two histories leave the same state but need different results, or if its fix would break an invariant.

## Times and feeds

**`as_of`** now [withstands two fast clocks and waits for a retirement](bugs/as-of-ignores-salvage-and-majority.md). Two cases remain. If at least half of the known sites' clocks are equally fast, the run equals one in which the others are slow. A salvage that rejoins after its incarnation's retirement equals, until then, a site that was destroyed, after which the time must advance.

**A feed that changes its site** [expires at the retirement](bugs/moved-feed-keeps-lost-writes.md) if it may have delivered a lost write. Before that, the old site may be cut off or destroyed, with the same messages, and in the first case its writes still arrive.

## Removed values that return

**Discards that leave no value** list the conflict again. Each site was told that the value which it kept stays, so hiding both would lose two acknowledged values, and hiding one would overrule a choice unseen. See [the options](safe-writes.md#discarding-values).

**An imported counter edit** that one site deletes survives through its copy in another. That copy is an acknowledged write which the delete did not observe. Only an observing write may remove a value.

**A second import of one file** adds back an edit that a user has removed. In one history the file was imported and the user removed its value. In another the user removed the exported value, and the import is the first. Both leave the same entries, and the second must keep the edit. Only a trace of each import in each record could tell them apart, and it could never be pruned, because a file has any age.

**An index that one site drops** stays if another creates its table again in the same split. The creation is a concurrent write of that table's definitions, which survives like any edit beside a delete. No answer is wrong, and the drop can be repeated.

## Metadata that stays

| Metadata | Decision |
| --- | --- |
| Tombstones after a mass delete | An order of deletes that stopped their pruning is fixed. An independent tester then saw all 1,000,000 of a split pruned in 349 s. |
| Tombstones after a rebuild | They wait for the retirement. Until then a salvage may bring a `keep` that the delete had not observed, and [nothing else shows the delete](tombstones.md). |
| Branch histories | A disk image, a backup or a context of any age must be told from the present branch, and [an unknown id can be neither accepted nor refused](bugs/rollback-merges-silently.md). |
| Discarded values | A retired site may rejoin with the opposite choice, and both values must then be listed. They go with their field. |

## Stalls in one step

| Step | Decision |
| --- | --- |
| A pin indexes the backlog | [Fixed](bugs/catch-up-work-is-unbounded.md) |
| An admission that 0.2.0 logged lists its keys | [An index in the store was built and rejected](bounded-admissions.md#admissions-of-release-020). It occurs at most once, during an upgrade. |
| A node with a corrupt frame and a full disk copies the later log | [Not changed](bugs/gap-on-full-disk-blocks-start.md). Holding the entries in memory was rejected, and a copy in parts was not tried. |
