# With a timeout under 3 s, Python failed every request after a failover

- **Found by** an independent tester of the clients.
- **Symptoms:** `changes_missing` never came.
- **Cause:** No request lasted until `site_behind`.
- **Fix:** Versions are also abandoned once attempts that awaited them have timed out for 3 s.
- **Cost:** Those first requests still fail.
- **Test:** `test_versions_are_abandoned_although_each_request_times_out`.
