# The retry of an applied rotation was refused

- **Found by** an independent tester of the clients.
- **Symptoms:** A rotation that was retried with its idempotency key after another administrator's revocation got 404, although only 500 and 504 may follow an applied write.
  The 504 of a refused revocation's retry claimed that it had been applied.
- **Cause:** Each attempt plans its changes from the present catalog. The log shows only that an earlier attempt had another plan, and a refusal ignored that.
- **Fix:** Such a refusal of any change of a table, index or token becomes `outcome_unknown`, which says that an earlier attempt may have been applied.
- **Cost:** The retry does not get the first result, which is not stored. The manual promises that only for records.
- **Test:** `AdminOperationTest.retryOfAnAppliedRotationIsNotRefusedAfterARevocation`.
