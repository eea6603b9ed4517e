# A feed consumer far behind got no answer

- **Found by** an independent tester of the change feed, from the code.
- **Symptom:** behind millions of another table's changes, a request outlasted the client's timeout, and each retry started over.
- **Cause:** an empty page means that the feed is drained, so the gateway kept skipping until it found a change or the end, even for a closed connection.
- **Fix:** after 2 s it returns the new cursor with the current state of the key `_placeholder`. Consumers already have to accept keys that never existed,
  whereas they would take an empty page with a new flag for the end.
- **Cost:** one get per such page.
- **Test:** `ChangeFeedTest.consumerFarBehindAnotherTableGetsItsProgressInTime`.
