# An edit of a register was added to the counter that replaced it

- **Found by:** an independent tester of the data model.
- **Symptom:** A user read the register 5, a migration made it a counter, and saving 6 gave 11.
- **Cause:** The replaced register [looked absent](form-blank-dropped.md), and an absent field joins a newer counter from zero.
- **Fix:** The context names the register, so 6 conflicts with the counter.
- **Cost:** None beyond that fingerprint.
- **Tests:** `ReadScopeTest.editOfARegisterConflictsWithTheCounterThatReplacedIt`.
