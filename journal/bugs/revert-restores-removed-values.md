# A revert brought back what a user or an earlier revert had removed

- **Found by:** an independent tester of the core.
- **Symptom:** After a split, a phone number that a user had unset returned. A repeated revert wrote the job's own first values.
- **Cause:** Only the entries that sorted after the job's counted as later edits, and a repetition skipped the write that had added a value.
- **Fix:** Each foreign write that the job's had not observed blocks it. An entry of the job is never restored. A revert's entry names the job's oldest write, so a repetition fails once that has expired.
- **Cost:** None.
- **Tests:** `RevertPropertyTest.matchesTheModel`, `restoresAnyFormerRecordAfterAnyJob`, `RevertScenarioTest.repetitionFailsOnceAWriteOfTheJobHasExpired`.
