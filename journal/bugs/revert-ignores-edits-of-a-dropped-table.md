# A revert restored a record that a write to the dropped table had deleted

- **Found by:** an independent tester of the history.
- **Symptom:** During a split, a job deleted a record. The other site deleted it too, dropped the table and created it again. The job's revert created the record in the new table.
- **Cause:** The planner got no entry of the dropped table, so it did not see the concurrent delete.
- **Fix:** The planner gets those entries without their job, so they count as other writers' edits.
- **Cost:** A revert holds the former entries of a record in memory, within the same limit of 32 MiB.
- **Tests:** `HistoryLifetimeTest.revertKeepsAConcurrentDeleteThatPrecedesARecreationOfTheTable`.
