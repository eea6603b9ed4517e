# An older `null` removed a later increment after a revert

- **Found by** an independent tester of event times.
- **Symptom:** A job's timed increment was reverted. A message and a user then incremented the counter, and a `null` that was older than that message was accepted.
- **Cause:** A site spares the stamp of its total with the latest event time. It took the cancelled one for that, so the user's increment replaced the message's stamp.
- **Fix:** An increment continues a total whose last increment is cancelled.
- **Still open:** If both increments precede the revert, the message's stamp is already gone. No fix was tried.
- **Cost:** None.
- **Test:** `RetractedCounterTest.olderNullRemovesNoIncrementThatFollowsARevert`.

What remained open here was closed by [one rule for retractions](../retractions.md).
