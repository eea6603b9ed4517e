# A revert marked a confirmed record, and kept an emptied one present

- **Found by:** an independent tester of the reverts, with a fuzzer.
- **Symptom:** A job sent `keep` to a confirmed record and deleted it, and the revert restored it as `deleted_concurrently`. A marked record stayed as `{}` after a revert and the removal of its last field.
- **Cause:** The planner took the job's `keep` for the confirmation, although it had only added a presence. A revert's own existence entry makes a record present.
- **Fix:** A presence of the job is ignored. The edit that removes a marked record's last field removes the entries of its reverts too.
- **Limit:** If two sites each remove one of the last two fields, the record stays, empty and marked, until it is deleted.
- **Cost:** None.
- **Tests:** `RevertScenarioTest.restoresAConfirmedRecordThatAJobHasKeptAndDeleted`, `markedRecordEndsWithItsLastFieldAfterARevert`, and `MarkRevertTest`.
