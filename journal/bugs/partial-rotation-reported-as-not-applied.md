# A partly applied rotation was reported as not applied

- **Found by** an independent tester of the clients, from the code.
- **Symptom.** A rotation that had written its new token got `no_quorum`, which promises that nothing was applied.
- **Cause.** A request of several writes passed on the error of a later one.
- **Fix.** A transient error after the first write is `outcome_unknown`, for all changes of definitions.
- **Cost.** None.
- **Test.** `CatalogFreshnessTest.partlyAppliedRotationHasAnUnknownOutcome`.
