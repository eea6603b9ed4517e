# The revert of a 0.3.0 job that created a record and sent `keep` left an empty record

- **Found by:** an independent tester of the reverts.
- **Symptom:** After the upgrade, the revert left `{}` with `deleted_concurrently`, instead of deleting the record.
- **Cause:** A history entry of format version 4 has no existence entries, and only a creation was attributed to its write. So the job's `PRESENCE` entry counted as foreign.
- **Fix:** A `PRESENCE` entry belongs to the job if the dot of one of its history entries directly follows it.
- **Rejected:** Attributing a confirmation too would mark a record whose `keep` a user has repeated, which those entries do not show.
- **Cost:** None.
- **Tests:** `RevertScenarioTest.deletesARecordThatAJobOfFormatVersion4HasCreatedAndKept`.
