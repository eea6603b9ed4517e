# Valid JWTs got 401

- **Found by** an independent tester of the libraries that Curie uses.
- **Symptom:** a JWT was refused if its header had a thumbprint that the key lacked, for 5 minutes after a rotation without a new `kid`, and for a second after a new key.
- **Cause:** the library's matcher demands the thumbprint. Only an unknown `kid` caused a fetch, and within the rate limit an earlier fetch counted as current.
- **Fix:** keys are selected by `kid` and `alg`. A JWT that no key verifies waits for a fetch that starts after it.
- **Cost:** the refusal of a wrong signature takes up to a second, or up to 8 s while the provider does not answer.
- **Test:** `IdentityProviderTest`: `ignoresAThumbprintThatTheKeyLacks`, `followsARotationWithoutANewKeyId` and `acceptsANewKeyJustAfterAFetch`.
