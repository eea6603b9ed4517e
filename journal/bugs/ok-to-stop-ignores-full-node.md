# `node ok-to-stop` ignored a full disk

- **Found by** an independent tester of the operator's tools.
- **Symptom:** it permitted a stop, after which the partitions shared with a full node refused writes.
- **Cause:** a full node counted as unhealthy only once it lagged.
- **Fix:** it always does. That has no cost.
- **Test:** `MembershipTest.fullNodeThatDoesNotLagBlocksTheStopOfAnother`.
