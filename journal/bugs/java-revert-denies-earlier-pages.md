# The Java client denied a partly applied revert

- **Found by** a reading of the client.
- **Symptom:** if a later page of `revertJob` failed, its code said that nothing was applied.
- **Cause:** each page was reported as a request of its own.
- **Fix:** the failure of a later page is `outcome_unknown`, as in Python.
- **Cost:** none.
- **Test:** `RetryTest.failureOfALaterPageOfARevertDoesNotDenyTheEarlierPages`.
