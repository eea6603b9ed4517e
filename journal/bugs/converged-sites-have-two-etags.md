# Converged sites gave one record different `ETag`s

- **Found by** an independent tester of suspected bugs.
- **Symptom.** A key was created again while only one site had pruned its tombstone. `If-Match` with that site's `ETag` then got 412 in the others, although nothing had changed.
- **Cause.** To [show a write that was undone](unchanged-misses-undone-write.md), the tag included the record's frontier, which does not converge. A site forgets it with an empty record, a join can skip a write, and the second of two equal removals does not advance it.
- **Fix.** The tag depends only on entries. A write that only removes or discards leaves a removal entry, so no earlier set of entries can return, and the next write removes it. That entry names the frontier that its write found. Once no entry of that frontier remains, it no longer counts and is pruned, so a pruning changes no tag. A tag of 0.3.0 is still accepted in the site that issued it.
- **Rejected.** A tag of the values alone is equal before an addition and after its removal, so no check could tell them apart. A creation that raises or resets the frontier repairs only the first of the three causes.
- **Limits.** The tag returns if another site writes and then deletes values without ever having had one of the read's, as when it creates and deletes the same key during a split. The record then has exactly the writes that were read, so no update is lost, and a context still shows the change. The same holds for a removal that 0.3.0 evaluated.
- **Open.** An independent tester showed that a concurrent addition and removal suffice, where 0.3.0 answered 412. The fix stays, because no update is lost. To try: count a removal entry until a write replaces it, and let a creation clear those that other sites have not pruned.
- **Cost.** About 20 bytes in a record whose last write only removed values, and 7 more for each further site that has written it. Until its next write, such a record takes the slower paths of a record with a floor.
- **Tests.** `EntityTagTest` and `StateTagTest`.
