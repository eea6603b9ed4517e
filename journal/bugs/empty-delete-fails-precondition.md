# A delete that removed nothing failed a precondition

- **Found by:** an independent tester's history checker, as keys that were not linearizable.
- **Symptom:** After a delete with an old context, which removed nothing from a marked record, `require: unchanged` and `If-Match` got 412.
- **Cause:** The delete's tombstone advanced the record's frontier, which both [compare](unchanged-misses-undone-write.md).
- **Fix:** Such a tombstone holds the sequence of its site's last change, and preconditions compare that instead. They also compare the mark, because the tombstone can void another site's `keep`.
- **Rejected:** Without the tombstone, a concurrent `keep` would hide the delete.
- **Cost:** A marked record can hold one tombstone per incarnation instead of one. The time was not measured.
- **Tests:** `KeepTest.deletesThatRemoveNothingFromAMarkedRecordAreNoChange`, `deleteThatOnlyVoidsAConcurrentKeepIsAChange`.
