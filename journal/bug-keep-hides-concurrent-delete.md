# A keep with an edit hides a concurrent delete

- **Found by:** an independent tester of the fixes to records.
- **Symptom:** One user sent `keep` with a new `phone`, and another deleted the record with an equally old context. Only `phone` remained, unmarked.
- **Cause:** The entry of a `keep` lifted the mark while the record had any field, even one that it had not confirmed.
- **Still open.** The entry of a `keep` lifts the mark as before.
- **Failed attempt:** In commit 09532335, the entry held the dots that its read saw, and lifted the mark only while such a value remained. An independent
  tester found two worse bugs in it. Concurrent edits of different fields marked a once-kept record that nobody had deleted, and an edit of its last confirmed
  field hid a delete. A replaced value cannot be told from a deleted one, so the attempt was undone.
- **Tests:** `KeepTest` shows the bug, and guards against both of those.
