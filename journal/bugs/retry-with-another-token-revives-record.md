# A retry with another restricted token applied twice if its record was absent

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** a batch that deleted its smallest key doubled an increment, and a create brought back a deleted record.
- **Cause:** [scoped outcomes](idempotency-key-crosses-restriction.md) were shared only for a present record, but a token may write an absent one.
- **Fix:** they are shared unless the record is inaccessible. For an absent record the answer is `idempotency_key_reused` whatever the body, so it confirms no guess.
- **Cost:** a restricted token can tell that a key was recently used for a record that is now absent.
- **Test:** `RestrictedAccessTest.retryWithAnotherTokenDoesNotReviveADeletedRecord`.
