# A conflict listed a value that its site never wrote

- **Found by:** an independent tester who followed up leads.
- **Symptom:** One site's `{PCR, positive}` was listed as `{PCR, negative}`, and discarding it removed `positive` unseen.
- **Cause:** The same masking as in [the hidden edit](object-edit-hidden.md).
- **Fix:** The object is listed with its own members. A discard also suppresses the dotted writes that no kept object lists, so the field then shows the value
  that was chosen. The property test found that a stale discard could thereby remove a member of a kept object that had since gone, or had become equal to a
  named one. Comparing only the objects' markers, and then only the named object's content, still failed in 3 of 20,000 seeds. A context now has a digest of the
  conflict's entries, and the choice is evaluated on those entries alone.
- **Cost:** Such a stale discard gets 412.
- **Tests:** `ObjectConflictTest.editOfAMemberDoesNotMaskThatOfAConcurrentObject`, `LiveValuesPropertyTest`.
