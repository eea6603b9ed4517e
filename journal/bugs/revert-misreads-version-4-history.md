# A revert misread two kinds of writes of 0.3.0

- **Found by:** an independent tester of the upgrade.
- **Symptom:** A user had corrected the wrong result of a revert of 0.3.0 to 16, and a repetition made it 2,064. A job's delete was not undone if an open form had been saved afterward.
- **Cause:** Version 4 stores a form's difference like an increment, and records any write of an absent record as a creation.
- **Fix:** If a possible form follows a revert of version 4 that had seen the whole job, a repetition that would change the number keeps the counter, and reports it. A creation counts only if the record has its existence entry, or a delete has followed it.
- **Second fix:** If the job had created and deleted a record that a user had edited in between, the revert left the mark. That edit now keeps the creation, as in version 5.
- **Third fix:** After a job's unset, a form of 0.3.0 that created the counter is stored exactly like an increment, so the revert added the former number to it. No revert can choose the right number. As an independent check proposed, it now keeps such a counter and reports it.
- **Cost:** A plain increment under 0.3.0 also keeps that counter, after such a revert or if it was the first after the job's unset.
- **Tests:** `RevertScenarioTest.keepsACounterThatAUserHasCorrectedAfterARevertOfFormatVersion4`, `undoesADeleteOfFormatVersion4ThatAnEditHasSurvivedButNotARecreation`, `liftsTheMarkOfAnEditedRecordThatAJobOfFormatVersion4HasCreatedAndDeleted`, `keepsACounterThatAFormOfFormatVersion4HasCreatedAfterAnUnset`.
