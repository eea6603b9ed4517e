# A revert misread two kinds of writes of 0.3.0

- **Found by:** an independent tester of the upgrade.
- **Symptom:** A user had corrected the wrong result of a revert of 0.3.0 to 16, and a repetition made it 2,064. A job's delete was not undone if an open form had been saved afterward.
- **Cause:** Version 4 stores a form's difference like an increment, and records any write of an absent record as a creation.
- **Fix:** If a possible form follows a revert of version 4 that had seen the whole job, a repetition that would change the number keeps the counter, and reports it. A creation counts only if the record has its existence entry, or a delete has followed it.
- **Second fix:** If the job had created and deleted a record that a user had edited in between, the revert left the mark. That edit now keeps the creation, as in version 5.
- **No fix:** After a job's unset, a form of 0.3.0 that created the counter is stored exactly like an increment. The revert therefore adds the former number, as it must for an increment.
- **An independent check** agreed that 0.3.0 logs both as the same increment, so no revert can choose the right number. But it need not choose: it could keep that counter and report it, as in the first fix. That is left to try.
- **Cost:** A plain increment under 0.3.0 also keeps that counter.
- **Tests:** `RevertScenarioTest.keepsACounterThatAUserHasCorrectedAfterARevertOfFormatVersion4`, `undoesADeleteOfFormatVersion4ThatAnEditHasSurvivedButNotARecreation`, `liftsTheMarkOfAnEditedRecordThatAJobOfFormatVersion4HasCreatedAndDeleted`.
