# After a failover, clients showed values that they had reverted

- **Found by** an independent tester of the clients.
- **Symptoms:** Both clients read the job's value in the new site, and reported no missing changes.
- **Cause:** A revert's response had no version to wait for.
- **Fix:** Each page has the newest version of its writes, which the clients record as their last write. After a drain, the Java client finishes a revert in the site that began it.
- **Cost:** The binary protocol has the new request and response tags 124; a client of 0.3.0 gets the old page. A page that is repeated after a lost response writes nothing, and still has no version.
- **Test:** `RevertVersionTest`, `FailoverTest.carriesVersionOfARevert`.
