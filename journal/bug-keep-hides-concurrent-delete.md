# A keep with an edit hid a concurrent delete

- **Found by:** an independent tester of the fixes to records.
- **Symptom:** One user sent `keep` with a new `phone`, and another deleted the record with an equally old context. Only `phone` remained, unmarked.
- **Cause:** The entry of a `keep` lifted the mark while the record had any field, even one that it had not confirmed.
- **Fix:** The entry holds the dots that its read saw, or none if the record was not marked. It lifts the mark only while such a value remains. An update
  that replaces the last one confirms its own result.
- **Still open:** If the keeping site has replaced every field of a marked record, a concurrent second delete removes nothing, and so marks nothing. Marking
  whenever the confirmed values are gone would mark every such edit. Telling the two apart needs a tombstone, which deletes do not leave.
- **Cost:** A vector in the entry. Updates of a kept record are applied twice; that was not measured. A concurrent edit that replaces the last confirmed
  value marks the record again, as can a rejoin that renames its dots.
- **Tests:** `KeepTest`.
