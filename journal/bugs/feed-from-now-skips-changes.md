# A feed that was followed from `now` skipped changes

- **Found by** an independent tester of the clients.
- **Symptoms:** If the node of the first poll stalled, the changes until the retry were never delivered.
- **Cause:** The poll waited before it returned a cursor, and each attempt resolved `now` again.
- **Fix:** A node answers `now` at once, whatever `wait_s` is.
- **Cost:** One more empty page at the start of a feed.
- **Test:** `FeedScenarioTest.currentPositionIsReturnedWithoutWaiting`.
