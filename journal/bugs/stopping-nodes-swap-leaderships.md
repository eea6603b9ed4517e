# Two stopping nodes swapped their leaderships for two seconds

- **Found by** developers, in the logs of three test runs: two nodes took the coordinator's role in turn every 20 ms, for up to 100 terms.
- **Symptom:** if two nodes stopped at once, some groups moved between them until both had exited, and never reached a running voter.
- **Cause:** `LeaderBalancer` repeats a handoff every 20 ms, 100 times, and always chose the same voter. A stopping node accepts a transfer. The shards' weights, which were suspected first, play no part.
- **Fix:** a stopping node skips each voter from which a group's leadership has returned.
- **Cost:** none.
- **Test:** `FailoverScenarioTest.twoNodesThatStopTogetherLeaveTheirLeadershipsToTheThird`.
