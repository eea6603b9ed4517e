# A revert restored a value that a lost edit had removed

- **Found by:** an independent tester of the history.
- **Symptom:** A job set a field while a user unset it in a site whose entries were then lost. The revert wrote the former value, and [reported the loss](revert-ignores-lost-concurrent-edits.md) only afterward.
- **Cause:** The planner saw neither the edit's entry nor a value of it, and the loss was judged for the whole partition.
- **Fix:** If a write of the job has not observed a lost range, a record whose revert would restore a value gets `not_found` and is not written. A revert that only removes the job's values runs, unless the record's frontier shows a change in that range. Lost writes to a dropped table count too.
- **Failed attempt:** The frontier alone was to select the records. That passed in the simulator, but the tester's script still restored the value: a join that changes no entry keeps the frontier, and the lost unset had removed only what the job had.
- **Cost:** The values that such a job replaced must be restored by hand from the history, also in records that the lost site never wrote. A job that started after the catch-up is unaffected.
- **Tests:** `HistoryScenarioTest.revertReportsLostEditsThatItsJobHasNotObserved`.
