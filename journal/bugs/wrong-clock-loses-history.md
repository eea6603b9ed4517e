# One node's wrong clock lost, hid or deleted history

- **Found by:** an independent tester of the core, and a design review.
- **Symptom:** The entries of a slow leader were expired when it wrote them. A fast node hid all entries from reads and reverts, and in a cluster of one site deleted them. A slow node also refused event times, and ended a rotated token's grace period at once.
- **Cause:** Each of those took the time from one node's wall clock.
- **Fix:** Each shard reports its wall time, and the coordinator announces the median if most nodes agree with it. `SiteClock` replaces a node's time that differs from it by over a minute. Writes, expiry, verifications and tokens use that clock, and a leader deletes no history before it has learned it.
- **Rejected:** A time in each epoch would change the stored layout of the control group and of every partition, and an idle partition logs no epoch.
- **Cost:** A report and an announcement have 6 more bytes. A node uses its own clock until the first announcement, and for `as_of` and the detection of its site's outage.
- **Tests:** `HistoryLifetimeTest.oneWrongClockNeitherLosesNorHidesHistory`, `oneSlowClockRefusesNoEventTimeAndEndsNoGracePeriod`, `GatewayTest.tokenExpiresByTheTimeOfTheSite`.
