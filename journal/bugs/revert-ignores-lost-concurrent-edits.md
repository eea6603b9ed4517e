# A revert silently undid an unset whose entry was lost

- **Found by:** an independent tester of the history.
- **Symptom:** A job set a field while another site unset it. That site was lost before its entries arrived. The revert restored the removed value and exited with 0.
- **Cause:** A lost range counted only if it could hold the job's own writes, but the planner also needs the edits that are concurrent with the job or follow it.
- **Fix:** A revert also ends with `not_found` if a write of its job has not observed the end of a lost range.
- **Cost:** The revert still restored the value, until a [second fix](revert-restores-value-of-lost-edit.md). A job that started after the catch-up is unaffected.
- **Tests:** `HistoryScenarioTest.revertReportsLostEditsThatItsJobHasNotObserved`.
