# Concurrent unsets marked a kept record

- **Found by:** the developers' property test of the mark.
- **Symptom:** Two sites each unset one of a kept record's two fields. After the merge it was `deleted_concurrently`, although nobody had deleted it again.
- **Cause:** A kept record without fields counts as deleted, because a [first delete](bug-keep-hides-concurrent-delete.md) leaves no other trace. Only an edit
  that removed the last field in its own site said otherwise.
- **Fix:** An edit of a marked or kept record that only removes values leaves a tombstone of its own kind, which replaces its predecessors. With one, an empty
  record stays unmarked. It is invisible, and is pruned with the record.
- **Rejected:** A new confirmation with each such edit would survive a concurrent delete as an empty record.
- **Cost:** About 25 bytes per such record, in format version 3. After such an edit, a second first delete that takes the remaining fields no longer marks the record.
- **Tests:** `KeepTest.concurrentUnsetsOfAKeptRecordDoNotMarkIt`, `unsetOfAMarkedRecordDoesNotVoidAConcurrentKeep`, and `LiveValuesModel.checkMark`.
