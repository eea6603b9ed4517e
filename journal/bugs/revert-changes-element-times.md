# A revert hid a set element or revived a retracted one

- **Found by** an independent tester of the core.
- **Symptom:** Beside a concurrent timed `null`, a job's `unset` and its revert hid an element that a user had added again, or displayed a retracted one.
- **Cause:** All adds of an element became the one with the latest event time, and all untimed elements of a set got one wall time.
- **Fix:** `RestoredElements` also restores the latest add. A set keeps up to 16 wall times, and beyond that one for each side of its retractions.
- **Still open:** A `null` that arrives after the revert cannot divide a set with more wall times. Each of them would need a delta.
- **Cost:** Up to 15 more deltas for each restored set.
- **Test:** `RetractedRevertTest.restoresTheDisplayedElements`.

What remained open here was closed by [one rule for retractions](../retractions.md).
