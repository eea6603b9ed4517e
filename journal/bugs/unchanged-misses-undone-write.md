# A precondition missed a write that was undone

- **Found by:** an independent tester of the data model.
- **Symptom:** `require: unchanged` and `If-Match` passed after an add and its removal.
- **Cause:** Only a digest of the remaining entries was compared.
- **Fix:** A context must also cover the record's frontier, and an `ETag` includes the frontier's sum.
- **Cost:** Converged sites can have different frontiers, so an `ETag` [no longer depends on it](converged-sites-have-two-etags.md).
- **Tests:** `ReadScopeTest.additionAndItsRemovalAreAChange`.
