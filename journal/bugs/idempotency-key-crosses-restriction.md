# Idempotency keys crossed restrictions and tables

- **Found by** an independent tester of access control.
- **Symptom:** a regional token confirmed a guess of another region's write by repeating its key, and blocked that write by using the key first. A serial key whose source equalled a named key's hash did so across tables.
- **Cause:** the outcome was looked up before the access check, under an id of only the key and the record. Hashes and serial sources shared one space.
- **Fix:** hashed keys have blocks that no serial number reaches, and a restricted caller has a block of its own. Scoping by caller alone would have applied a retry with another token twice, and checking access first would have reported a moved record's applied write as forbidden. So an applied write is also recorded under the shared id, which a restricted caller sees only while it can read the record. Outcomes of 0.3.0 are still found, by all callers, until they expire.
- **Cost:** a write with a named key looks up one more group of outcomes, or two with a restricted token.
- **Test:** `RestrictedAccessTest`: `idempotencyKeyShowsNoWriteToAnotherRegionsRecord`, `refusedWriteDoesNotUseAnotherCallersIdempotencyKey`, `retryAppliesOnceWithAnotherTokenAndAfterAMove` and `serialKeyCannotCollideWithANamedKey`. `CompatibilityTest` retries across each upgrade.
