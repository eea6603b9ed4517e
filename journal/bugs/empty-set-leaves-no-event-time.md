# A message that emptied a set left no event time

- **Found by:** an independent tester of the core.
- **Symptom:** After `[]` on day 10, the late message of day 5 was accepted and displayed.
- **Cause:** An empty set has no entry.
- **Fix:** With an event time, `[]` is written as a blank register, which fixes no type.
- **Rejected:** The same for a `remove` of the last element. That message says nothing of other elements, so its blank would hide or refuse their valid adds. It leaves a [tombstone](redelivered-add-restores-element.md) instead.
- **Cost:** The field reads as `[]` instead of being absent.
- **Test:** `EventTimeTest.messageThatEmptiesASetLeavesItsTime`.
