# A status call suppressed `CHANGES_MISSING`

- **Found by** an independent tester of the clients.
- **Symptoms:** The client missed its own write after its second failover.
- **Cause:** Any success confirmed the awaited versions, but a status request does not wait for them.
- **Fix:** Administrative and topology requests neither carry nor confirm versions.
- **Cost:** None known.
- **Test:** `FailoverTest.reportsChangesMissingInFirstSiteAfterStatusCallAndWritesThereWithCallerKey`.
