# A bulk went on writing after its token's revocation

- **Found by:** a design review.
- **Symptom:** In the simulator, 1,907 of a bulk's 2,000 operations were applied after the revocation had been acknowledged.
- **Cause:** The token was checked at the start of the request, and again only if a leader refused its catalog epoch.
- **Fix:** Before each operation of a bulk, and each record of a revert, the token is checked again if the shard's copy of the catalog has changed or expired.
- **Cost:** Operations that are already in flight still complete. While the catalog is unavailable, the rest of a bulk gets `no_quorum`, as a new request does.
- **Test:** `RevocationTest.revocationEndsARunningBulk`.
