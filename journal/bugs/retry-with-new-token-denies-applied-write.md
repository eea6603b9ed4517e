# The Java client denied a write whose retry had another token

- **Found by** an independent tester of the clients, before the release.
- **Symptom:** applied batches failed with `idempotency_key_reused` if `tokenSupplier` changed to another restricted token between their attempts.
- **Cause:** the client took that code for the outcome of all attempts, but a restricted caller also gets it for another caller's identical write.
- **Fix:** after an attempt of unknown outcome, that code leaves the outcome unknown.
- **Cost:** a key that really was reused is then reported as `outcome_unknown`.
- **Test:** `RetryTest.retriesWriteWithOneIdempotencyKey`.
