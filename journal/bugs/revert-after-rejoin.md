# After a rejoin, a revert left the job's increments

- **Found by:** independent testers of the operations and of the features.
- **Symptom:** A counter stayed 15 instead of 10. After a second salvage, a repetition restored the job's values.
- **Cause:** A rejoin renames the dots and runs of a record, but not those inside a history entry. Only the first salvage actor was known.
- **Fix:** An increment belongs to the run of its row's present actor, and counts with its recorded difference. `Actor.isSameWriter` knows all salvage actors.
- **Cost:** None.
- **Tests:** `RevertPropertyTest.matchesTheModelAfterARejoin`, `RevertScenarioTest.undoesTheWritesOfASecondSalvageOnce`.
