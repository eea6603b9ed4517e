# A retried rotation reported a failure and dropped its token

- **Found by** an independent tester of security.
- **Symptom.** The serving node died before responding. `token rotate` exited with 1 and printed nothing, and the old token had expired.
- **Cause.** The retry found its own hash, and refused it. A retried creation or revocation failed in the same way.
- **Fix.** Before such a refusal, the service asks the idempotency record whether an earlier attempt has written. If so, it succeeds, or reports
  `outcome_unknown` if that attempt stopped halfway. The command prints its token with an unknown outcome too.
- **Cost.** None.
- **Test.** `CatalogScenarioTest.onlyRetryOfAppliedTokenOperationSucceeds`.
