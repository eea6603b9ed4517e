# One failed node moved a Python client out of its site

- **Found by** an independent tester of the clients.
- **Symptoms:** A node that was killed during a long poll caused a failover, which ended the feed.
- **Cause:** All time since the call's start counted as an outage.
- **Fix:** One attempt counts for about half of the delay at most. A held poll or a long attempt counts only if `/sitez` fails too.
- **Cost:** A failover by failed requests needs two attempts.
- **Test:** `test_node_that_fails_during_a_long_poll_moves_no_client`, `test_one_slow_attempt_moves_no_client`.
