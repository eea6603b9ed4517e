# An applied change exited with 4

- **Found by** an independent tester of the clients.
- **Symptoms:** `index drop` said "not applied" after a lost response. So did an import that failed after some rows.
- **Cause:** Only requests with an idempotency key had unknown outcomes.
- **Fix:** Every request with side effects has them, also after 500 and 502. A partial import exits with 5.
- **Cost:** None known.
- **Test:** `ApiClientTest.lostResponseIsAnUnknownOutcomeOnlyForAChange`.
