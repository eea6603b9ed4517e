# Two nodes with different clocks refused valid tokens and event times

- **Found by:** an independent tester of the history.
- **Symptom:** Two of three nodes started, and one clock was wrong. A fast one gave valid tokens 401, and a slow one gave present event times 400.
- **Cause:** Each check used one of the two times, although [neither is known to be right](unconfirmed-clock-admits-expired-token.md).
- **Fix:** A token that has expired only by the later clock gets `no_quorum`. An event time that agrees with the later clock confirms it, so the leader stamps that write with it. One that lies between the two clocks gets `no_quorum`, which the idempotency key does not remember. So does a present one in a batch whose time is from the slow clock, because all partitions share that time.
- **Cost:** Those requests wait for a third node or a corrected clock. A client that is as fast as the wrong node has its event times accepted by both nodes.
- **Tests:** `GatewayTest.tokenThatOnlyOneClockHasExpiredGetsARetryableError` and `HistoryLifetimeTest.slowClockRefusesNoEventTimeIfOnlyTwoNodesStart`. The former replaces a test that expected the token to be accepted, which contradicts `SiteClockTest.slowUnconfirmedClockExtendsNoToken`: both see the same two times.
