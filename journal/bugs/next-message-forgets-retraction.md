# A timed `null` hid nothing once its own site had the next message

- **Found by** two independent testers, of the core and of the repairs.
- **Symptom:** In a split, one site got a lab result, and the other a later `null` and then a note. After the heal, both displayed and indexed the retracted result without a conflict. Sets and counters did the same.
- **Cause:** The note discarded the `null`, and only visible registers retract.
- **Fix:** `ResolutionMerge` leaves a blank visible if only edits have discarded it, and its field has an earlier value. The record is then the same as if the other site had got the note. A user's `discard` still suppresses it. The rule depends only on the stored entries, so all orders agree.
- **Regression:** A tester of that fix found edits that followed the discard, had an earlier time, and were hidden: a backdated one with a context, and untimed ones after a `null` that was ahead of the clock. The read had guessed the order from actors and times. Now such a write adds a final discard (`TimedBlanks.finalizeDiscards`), and the guess is gone.
- **Still open:** A `set` or `form` removes the blank instead of discarding it, so nothing retracts. No fix was tried.
- **Cost:** After a final discard, which a revert's restored one is too, the `null` hides no concurrent value, as after a user's `discard`. A delta that is older than a discarded blank rewrites its whole record.
- **Test:** `DiscardedBlankTest`.

A second independent tester found that an edit with an earlier time than the `null` was still hidden once a heal had made that discarded `null` visible, and that an untimed edit got `type_mismatch` if only that `null` was displayed. The final discard now covers such a `null`, and an untimed edit may replace it. `returnedNullHidesNoOlderEditThatFollowsItsDiscard` and `fieldThatARemovalHasLeftAtAReturnedNullAcceptsAnEdit` failed without that.

The repair is partial. The final discard displays the retracted values again, as before the first fix, so 38 of the tester's 300 random records with backdated and future times still differ from its model, against 60 before. The edit would have to remove the hidden values that its context has read, which was not attempted. `backdatedEditDisplaysNoRetractedValueAgain` is expected to fail.

A third independent tester showed two more regressions against ad1fefd7, both with a backdated write: a retracted value that returns can outrank the saved one, and opposite resolutions leave the `null` hiding the write. Both values stay in the conflict. The fix was kept, because the old bug needed no backdated write, and showed a retracted result without any conflict. `retractedValueHidesNoBackdatedSave` and `nullHidesNoBackdatedSaveAfterOppositeResolutions` are expected to fail.

What remained open here was closed by [one rule for retractions](../retractions.md).
