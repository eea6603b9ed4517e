# A repeated command applied twice with the URLs of two sites

- **Found by** an independent tester of the clients.
- **Symptoms:** An increment with `--idempotency-key` counted twice if the first URL's node was down at the repetition.
- **Cause:** The check for a second site covered only the URLs that one command used.
- **Fix:** A write with the user's key first checks all URLs: each must be among the site's endpoints, or name the same site.
- **Cost:** Such a write needs a status request, and waits up to 6 s for each silent URL. If all URLs are aliases, an unreachable one is accepted,
  because it cannot be told from a failed node of the same site.
- **Test:** `OfflineCommandsTest.writeWithOwnKeyStaysInOneSite`.
