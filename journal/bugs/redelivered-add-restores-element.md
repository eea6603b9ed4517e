# A redelivered message restored a removed element

- **Found by** an independent tester of event times.
- **Symptom:** After `add` on day 1 and `remove` on day 5, the redelivered first message brought the element back. So did an `add` that arrived after its `remove`, or after a `set` without the element.
- **Cause:** A removed element left no entry, and so no time.
- **Fix:** Such a message leaves a tombstone with the hashes of its elements (`ElementTombstones`). An older `add` skips those elements, and gets 412 if nothing of it remains. A revert replaces the tombstones of its job.
- **Rejected:** A blank `[]`, which would also refuse the valid adds of other elements.
- **Cost:** About 30 bytes for each such message. A record retains the times of 256 elements. A timed `remove` of an absent element is now a write.
- **Tests:** `EventTimeTest.redeliveredMessageDoesNotRestoreTheLastRemovedElement`, `addsAndRemovesOfOneSiteGiveTheSetOfTheirTimeOrder` and `lateMessageAddsOnlyTheElementsThatNoLaterOneHasRemoved`.
