# A revert that lacked a part of its job exited with 0

- **Found by:** a design review.
- **Symptom:** After some of a job's entries had expired, or were lost with a site, the revert left those writes and reported no error.
- **Cause:** Nothing remembered that the entries had existed.
- **Fix:** The expiry leaves the names of the job and its table for 366 days. A revert that finds them, or a range of lost history, delivers its results and then fails with `not_found`.
- **Cost:** Once history is lost with a site, every later revert ends with that error, because no site can tell whose entries they were. So does the revert of a job whose name was used before its retention.
- **Tests:** `HistoryLifetimeTest.revertFailsAfterItsResultsIfAPartOfItsJobHasExpired`, `HistoryScenarioTest.sitesAgreeOnWhatRemainsOfARetiredOrigin`.
