# The retry of an applied write got 400 after a rotation of the secret

- **Found by** an independent tester of the operator's tools.
- **Symptom.** A write with an idempotency key and a `Curie-After` version from before the switch was applied. Its retry after `rotate secret finish` got `invalid_request`, which says that nothing was applied.
- **Cause.** The gateway refused the version before the write reached its partition's idempotency table.
- **Fix.** For a write of records with a key, the refusal goes through the partition, as that of an invalid context does. An earlier result takes precedence.
- **Failed attempt.** The refusal was first recorded as the key's result. But the clients repeat such a write without its versions under the same key, and would have got the refusal again. It now passes the partition as `site_behind`, which is not recorded.
- **Limits.** The unapplied operations of a partly applied bulk show that code. Changes of definitions still refuse such a version at once.
- **Test.** `RetriedWriteTest.retryWhoseVersionIsNoLongerAcceptedGetsTheFirstResult`.
