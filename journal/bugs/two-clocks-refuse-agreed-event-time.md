# Event times that both of two clocks accept got `no_quorum`

- **Found by:** an independent tester of the history.
- **Symptom:** Two of three nodes started, and one was 20 minutes slow. Its partitions refused event times of 10 minutes ago, and batches with the present time.
- **Cause:** `WriteCommand.adaptToLag` refused a time that was 5 minutes ahead of the slow clock, whose own limit is 30.
- **Fix:** It uses that limit, so only a time that the [clocks judge differently](disagreeing-clocks-refuse-valid-requests.md) is refused.
- **Test:** `HistoryLifetimeTest.eventTimeThatBothClocksAcceptIsWrittenIfOnlyTwoNodesStart`.
