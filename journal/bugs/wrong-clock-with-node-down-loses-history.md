# With one node down, a node with a wrong clock never learned the site's time

- **Found by:** an independent tester of the reverts.
- **Symptom:** One of three nodes was down, and another restarted with a clock that was 40 days slow. The writes that it accepted had an empty, complete history, and could not be reverted.
- **Cause:** The coordinator had two clocks that disagreed, so it announced no time, although one of those nodes knew the site's.
- **Fix:** Each report says whether the node's clock agrees with an announced time. If all clocks have no majority, the coordinator announces the time of those that do.
- **Rejected:** Reporting the corrected time would feed each announcement's delay back into the next. If no node knows the site's time, taking the later of two clocks would spread a fast clock to all partitions.
- **Cost:** A report has one more byte.
- **Tests:** `HistoryLifetimeTest.nodeWithAWrongClockLearnsTheSiteTimeWhileAnotherIsDown`. For two nodes that both start, see [the later fix](unconfirmed-clock-loses-history.md), whose test replaces a test that dropped all reports, and so failed with `no_quorum` before its first write.
