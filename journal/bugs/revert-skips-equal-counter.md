# A revert skipped a job whose writes added up to the former number

- **Found by:** an independent tester of the reverts, with a fuzzer.
- **Symptom:** A job removed a counter of 96 and added 96. The revert wrote nothing. After a user's +80 and a conflicting write, a repetition gave 80.
- **Cause:** The planner compared only values, so the job's increment stayed. The later write then blocked the restoration, but not the cancellation.
- **Fix:** A plan is empty only if the job's entries are gone, its subtractions are there, and its restored assignments exist.
- **Cost:** Such a revert reports a change from 96 to 96.
- **Test:** `RevertScenarioTest.undoesAJobThatRemovesACounterAndIncrementsItToTheSameNumber`.
