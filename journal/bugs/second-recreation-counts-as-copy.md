# The third table under a copy's name counted as the copy

- **Found by** an independent tester of the operator's tools.
- **Symptom:** After a copy's name was reused twice for tables with a history, `curie erase` asked for the erasure of an unrelated record.
- **Cause:** The check took all history that the name's former writes cover for the copy's, and each recreation advances those.
- **Fix:** The recreation that ends a copy also saves those writes under the copy's source, where later recreations leave them alone.
- **Test:** `ConcurrentCopyTest.historyOfALaterTableIsUnrelatedAfterAnotherRecreation`.
