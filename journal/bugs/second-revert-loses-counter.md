# The reverts of two jobs removed a counter that neither had created

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A counter was 500. One job assigned 79, and another added 4 concurrently. After both reverts the counter was absent.
- **Cause:** The first revert raised the run's floor to remove its 4. The second took all increments below that floor for removed by another writer.
- **Fix:** Another job's revert counts only for the range between its old and its new floor.
- **Cost:** None.
- **Test:** `RevertScenarioTest.restoresACounterWhoseRunTheRevertOfAnotherJobHasEnded`.
