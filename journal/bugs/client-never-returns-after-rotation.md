# Clients that only read never returned after a rotation of the secret

- **Found by** an independent tester of the clients.
- **Symptoms:** Java and Python clients stayed in their failover site, without any event.
- **Cause:** The probe of the first site sent versions that had become invalid, and took the refusal for an unknown state.
- **Fix:** After `invalid_request`, it probes each version by itself, drops the invalid ones, and reports missing changes.
- **Cost:** The event comes although the site may have those changes.
- **Test:** `FailoverTest.returnsAlthoughARotationMadeItsVersionsInvalid`, `test_client_returns_although_its_versions_became_invalid`.
