# A timed `remove` of an absent element counted as a change

- **Found by** an independent tester of reverts and event times.
- **Symptom:** It had a history entry without changes, kept a revert from deleting the job's record, and failed another client's `require: unchanged`.
- **Cause:** Its [tombstone](redelivered-add-restores-element.md) made it a write like any other.
- **Fix:** The history stores its entry, which its own job's revert needs, but neither lists it nor counts it as an edit. The tombstone holds the sequence of its writer's last change, as a conditional floor does.
- **Test:** `UnchangedRemoveTest`.
