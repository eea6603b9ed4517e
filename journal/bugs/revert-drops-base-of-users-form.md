# A removal beside a revert left only the difference of a user's form

- **Found by** an independent tester of the data types.
- **Symptom:** A user's form changed 100 to 102, and a job's form to 142. The job was reverted while another site removed the 100, which left 2.
- **Cause:** The job's form had removed the base of the user's form.
- **Fix:** A job's form only overrules the bases of other writers (`JobBases`), so they count again after its revert.
- **Rejected:** Restoring the base. Its copy has a new dot, so it would survive a removal that had observed the user's form.
- **Cost:** A counter can have three bases instead of one, in its record and contexts.
- **Tests:** `SplitFormRevertTest.removalThatIsConcurrentWithARevertKeepsTheNumberOfAUsersForm` and `formsOfManyJobsKeepOnlyAFewBases`.
