# An import ignored a cleared member whose object had come into conflict

- **Found by** an independent tester of the connectors.
- **Symptoms:** The row counted as `updated`, but the cleared phone number stayed in the exported object.
- **Cause:** The plan removed only fields that were displayed, and skipped an emptied object that was in conflict.
- **Fix:** Under the rules of version 5, such a row is refused with `CHANGED_VALUE`.
- **Cost:** A site cannot tell a removed column from an emptied cell for a hidden member, so that row is rejected too.
- **Test:** `ImportEvaluatorTest.clearedMemberOfANewConflictIsRefused`.
