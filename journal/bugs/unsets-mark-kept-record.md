# Concurrent unsets marked a kept record

- **Found by:** the developers' property test of the mark.
- **Symptom:** Two sites each unset one of a kept record's two fields. After the merge it was `deleted_concurrently`, although nobody had deleted it again.
- **Cause:** A kept record without fields counts as deleted, because a [first delete](keep-hides-concurrent-delete.md) leaves no other trace. Only an edit
  that removed the last field in its own site said otherwise.
- **Fix:** A `keep` stores the hashes of the entries that it leaves. So does an edit of a marked or kept record that only removes values, in an invisible tombstone
  that replaces its predecessors. An empty record is marked only if all of them left a common entry, which a delete must then have removed.
- **Failed attempt:** In commit 2c600c56, any such tombstone left an empty record unmarked. An independent tester showed that an `unset` then hid a delete.
- **Rejected:** A new confirmation with each such edit would survive a concurrent delete as an empty record.
- **Cost:** 8 bytes per entry for the `keep` and for the last such edit, in format version 3. Each stores at most 64 hashes, so concurrent removals from a larger record can
  still hide a second first delete.
- **Superseded:** [A tombstone for every delete](../tombstones.md) needs no hashes. They remain for the records and logs of format version 3.
- **Tests:** `KeepTest.concurrentUnsetsOfAKeptRecordDoNotMarkIt`, `secondFirstDeleteMarksAKeptRecordThatItEmptiesAfterAnUnset`, `unsetOfAMarkedRecordDoesNotVoidAConcurrentKeep`, and `LiveValuesModel.checkMark`.
