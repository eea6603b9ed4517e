# `curie_unresolved_conflicts` counted system records

- **Found by** an independent tester of security.
- **Symptom.** After concurrent rotations of a token the metric was 1, and every conflict list was empty.
- **Cause.** The count covered all tables.
- **Fix.** It leaves out the internal ones.
- **Cost.** None.
- **Test.** `ConflictCountTest`.
