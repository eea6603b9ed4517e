# A keep with an edit hid a concurrent delete

- **Found by:** an independent tester of the fixes to records.
- **Symptom:** One user sent `keep` with a new `phone`, and another deleted the record with an equally old context. Only `phone` remained, unmarked.
- **Cause:** The entry of a `keep` lifted the mark of any delete, also of one that it had not seen.
- **Fix:** Only the `keep` of a marked record writes a confirmation. The delete of a marked or kept record leaves a tombstone, which voids confirmations until a
  later `keep` removes it. It is pruned like a counter's floor, once all sites have applied it. A `keep` also removes the tombstones that only its own site has pruned.
- **Failed attempt:** In commit 09532335, the entry held the dots that its read saw, and lifted the mark only while such a value remained. An independent
  tester found two worse bugs in it. Concurrent edits of different fields marked a once-kept record that nobody had deleted, and an edit of its last confirmed
  field hid a delete. A replaced value cannot be told from a deleted one.
- **Cost:** One small row per such delete until it is pruned, and new kinds of entries in format version 3. The time was not measured.
- **Tests:** `KeepTest`, `KeepScenarioTest`, and the mark in the models of `LiveValuesPropertyTest` and `RecordPropertyTest`.

## What that fix could not tell apart

[Every delete now leaves a tombstone](../tombstones.md), and both tests below pass. This was the argument against a fix.

Site A has `{name}`, which survived a delete, and keeps it with a new `phone`. Meanwhile site B, which lacks that delete, either deletes the record or unsets `name`.
B then receives A's delete, so in both histories it stores nothing and has the same vector. The first needs the mark after the merge, and the second does not.
Only a tombstone for every ordinary delete would separate them, and those must leave none, or a split's deletes would stay on disk.

So a `keep` overrules all concurrent *first* deletes (`KeepTest.keepOverrulesOnlyOneOfTwoFirstDeletes`). If no field remains, a table with safe writes
marks the record in both histories (`unsetInASiteThatLacksTheDeleteDoesNotVoidAKeep`).

A test checked the premise. Sites must converge in any order of delivery, so no other order can give the two histories different marks either.
The proof rests on the promise that an ordinary delete leaves no tombstone. Under it, a rule can only choose which history of each pair gets the wrong mark.

A trace of the `unset` instead does not suffice. Let A's `keep` replace `name`, and let B either delete the record or write another key. Both leave B the same vector. Once B has
all of A's writes, it holds A's entries in both histories, unless it stored something for the deleted record in between.
