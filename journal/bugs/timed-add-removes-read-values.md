# A timed add or increment removed the values that its writer had read

- **Found by:** an independent tester of the core, with a fuzzer.
- **Symptom:** A writer read a set, a concurrent later `null` hid it, and the writer's timed `add` with that context removed the elements.
- **Cause:** An edit of a displayed blank removes the values that it hides, also if the context had not observed the blank.
- **Fix:** Such an edit gets `precondition_failed`.
- **Cost:** The writer must read again.
- **Test:** `RetractionTest.editRemovesNoValueThatARetractionHasHiddenSinceItsRead`.
