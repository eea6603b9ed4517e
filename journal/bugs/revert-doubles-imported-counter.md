# A revert doubled an imported counter

- **Found by:** a longer run of `RevertPropertyTest`.
- **Symptom:** One site had added 13, and both sites imported 13. A job removed the increment with an old context, and its revert gave 26.
- **Cause:** The assignment included the increment only by a conditional floor, whose effect ended with the removal.
- **Fix:** The planner also reads the assignment as the job's entry has it.
- **Cost:** None.
- **Test:** `RevertScenarioTest.doesNotAddIncrementsToAnImportOfTheirSum`.
