# A regional token's write showed that another region's record was erased

- **Found by:** a design review, and then by a comparison of two clusters.
- **Symptom:** The write got `erased` instead of `forbidden`. The message of a refused batch also showed whether its idempotency key had been used for an erased record.
- **Cause:** Access was checked only for a present record.
- **Fix:** An erased record has no region, so it is inaccessible to every token with a `where`.
- **Cost:** Such a token gets `forbidden` for its own erased records too.
- **Test:** `NonInterferenceTest` sends random requests of every kind to two clusters that differ only in what the token may not see. It also found that an erasure of any record ends a snapshot's queries. That names no record, and is now among the documented signals. It runs below the gateway, so it covers neither the audit log nor the `count` role.

## A used idempotency key is no bug

A regional token's delete of an absent record uses up its idempotency key for that record, also for other callers. That cannot be avoided: the later request is indistinguishable from a [retry with another token](retry-with-another-token-revives-record.md), which would otherwise delete a record that was created meanwhile. Excluding deletes without an effect would gain nothing, because the token may also create and then delete that record. It needs to guess both keys, so the manual asks for unpredictable ones.

An independent check agreed. A request with the same body must not apply again, and answering another body differently would confirm a guess of the first one. The refusal loses nothing.
