# An imported resolution revived a replaced value

- **Found by** an independent tester of the clients.
- **Symptoms:** A file resolved a conflict that a user had since replaced or removed, and its value returned.
- **Cause:** The baseline did not say which fields had a conflict.
- **Fix:** It does, and such a row is rejected.
- **Cost:** 8 characters per conflict. Exports of earlier releases have [a check of their own](legacy-export-revives-replaced-value.md).
- **Test:** `UneditedValuesTest.resolutionRevivesNoReplacedValue`.
