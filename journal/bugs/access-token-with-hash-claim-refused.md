# Access tokens in Dex's form were refused as ID tokens

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** a JWT with `at_hash` and no scope got 401. The tester read Dex's source, and used a mock provider.
- **Cause:** the [test for ID tokens](id-tokens-pass-as-access-tokens.md) took `at_hash` alone as a mark.
- **Fix:** `at_hash` marks an ID token only beside a claim about the login, such as `auth_time`.
- **Cost:** an ID token with `at_hash` and no such claim passes if its audience is Curie's.
- **Test:** `IdentityProviderTest.acceptsOnlyBearerAccessTokens`.
