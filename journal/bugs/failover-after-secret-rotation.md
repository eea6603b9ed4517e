# After a secret's rotation, a failover failed every request

- **Found by** an independent tester of the clients and one of upgrades.
- **Symptoms:** Each got `invalid_request`.
- **Cause:** The client attached a version that the old secret had signed.
- **Fix:** It repeats such a request without its versions. Unless that is invalid too, it drops them and reports `CHANGES_MISSING`.
- **Cost:** The event can come although nothing is missing.
- **Test:** `FailoverTest.abandonsVersionsOnlyIfTheyMakeARequestInvalid`.
