# A large epoch waited for replay credit after a leader change

This mechanism was replaced by [bounded admissions](../bounded-admissions.md).

- **Found by** an independent tester of large admissions.
- **Symptom:** Epochs of 133,000 and 40,000 changes took 69 s and 34 s to be admitted after leaders had moved, against 2 s.
- **Cause:** A new leader counts all staged deltas as backlog, so `AdmissionWindow` first obtained credit for each of them. That takes three times the estimated merge time, divided by the background share.
  The shard merged nothing meanwhile, because an epoch is admitted whole.
- **Fix:** The next epoch needs credit for at most one admission's budget, 4,096 deltas per shard.
- **Evidence:** The unit test shows the wait. The 69 s were not reproduced: on real processes, 65,000 changes took 2.2 s after a rolling restart, and 1.5 s with the fix (one run each).
- **Cost:** A backlog of epochs beyond that budget yields less to requests.
- **Test:** `AdmissionWindowTest.newLeaderNeedsCreditForOnlyOneAdmissionOfALargeEpoch`.
