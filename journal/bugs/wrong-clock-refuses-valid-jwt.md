# A node with a wrong clock answered 401 to valid JWTs

- **Found by:** an independent tester of the history.
- **Symptom:** A node that was 20 minutes ahead or behind refused a new JWT with a lifetime of 10 minutes, also while all nodes ran.
- **Cause:** The library checked `exp` and `nbf` against the system's clock.
- **Fix:** `IdentityProvider` checks them against the site's. A JWT that only one of two unconfirmed clocks has expired gets `no_quorum`, like any token.
- **Cost:** With two unconfirmed clocks, `nbf` is checked against the later one. So both nodes accept a JWT early if one is fast, as that node did before.
- **Test:** `IdentityProviderTest.checksTheLifetimeByTheSitesClock`.
