# A bulk operation was reported as refused, but applied in the failover site

- **Found by** a second independent tester of the clients.
- **Symptoms:** Its result was `precondition_failed`.
- **Cause:** The first site's refusals outranked the second's results.
- **Fix:** They are dropped when the bulk moves.
- **Cost:** None known.
- **Test:** `FailoverTest.reportsResultsOfBulkFromTheSiteThatAppliedIt`.
