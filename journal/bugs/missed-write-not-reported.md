# A client did not report a missed write

- **Found by** an independent tester of the clients.
- **Symptoms:** Shortly after one `CHANGES_MISSING`, another write was missed with no event.
- **Cause:** The limit on the rate of events dropped it.
- **Fix:** It is deferred until the next probe.
- **Cost:** The event can follow the read by seconds.
- **Test:** `FailoverTest.reportsAMissingWriteRightAfterAnotherReport`.
