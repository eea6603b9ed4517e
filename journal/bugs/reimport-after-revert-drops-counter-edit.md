# An export that was imported again after its revert lost its counters' edits

- **Found by:** an independent tester of the features.
- **Symptom:** The import succeeded, and the counter kept its former number.
- **Cause:** The revert left the import's idempotent increment beside a subtraction, so the edit looked applied.
- **Fix:** The revert removes that increment.
- **Cost:** None.
- **Tests:** `RevertScenarioTest.removesAnImportedIncrementSoThatItCanBeImportedAgain`.
