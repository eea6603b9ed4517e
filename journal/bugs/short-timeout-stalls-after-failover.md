# With a timeout under 3 s, every request failed in the failover site

- **Found by** an independent tester of the clients.
- **Symptoms:** `CHANGES_MISSING` never came.
- **Cause:** No request lasted until `site_behind`.
- **Fix:** Versions are also abandoned after 3 s of attempts that timed out while awaiting them.
- **Cost:** Those first requests still fail.
- **Test:** `FailoverTest.abandonsVersionsAlthoughEachRequestEndsBeforeSiteBehind`.
