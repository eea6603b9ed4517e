# `site retire` retired a running site

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** A healthy site became `rolled_back`, in 2 of 22 attempts during a failover.
- **Cause:** A new coordinator took a link without an update for a silent one.
- **Fix:** It answers with a transient error until it has heard the site, or has probed it for 4 s.
- **Cost:** A retirement or rejoin waits up to 4 s after a failover.
- **Test:** `RejoinTest.newCoordinatorDoesNotRetireARunningSite`
