# A timed `null` hid nothing once its own site had the next message

- **Found by** two independent testers, of the core and of the repairs.
- **Symptom:** In a split, one site got a lab result, and the other a later `null` and then a note. After the heal, both displayed and indexed the retracted result without a conflict. Sets and counters did the same.
- **Cause:** The note discarded the `null`, and only visible registers retract.
- **Fix:** `ResolutionMerge` leaves a blank visible if only edits have discarded it, and its field has an earlier value. The record is then the same as if the other site had got the note. A user's `discard` still suppresses it. The rule depends only on the stored entries, so all orders agree.
- **Still open:** An entry does not tell whether it followed the edit. One without an event time may have, if it is up to 30 minutes older than the `null`, because event times may be that far ahead. It therefore does not make the `null` visible.
- **Cost:** A write with a context and an older event time than such a `null`, in another site than the edit, is now listed in the conflict instead of displayed. A delta that is older than a discarded blank rewrites its whole record.
- **Test:** `DiscardedBlankTest`.
