# A paused Java client sent a retry after its deadline

- **Found by** a second independent tester of the clients, from the code.
- **Symptoms:** After a long pause its idempotency key would have expired. It was shown only with a mock site.
- **Cause:** A delayed attempt did not check the deadline.
- **Fix:** It ends with its earlier outcome instead.
- **Cost:** None known.
- **Test:** `RetryTest.pausedClientSendsNoRetryAfterItsDeadline`.
