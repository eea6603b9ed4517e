# An import ignored a removed member of an object in conflict

- **Found by** an independent tester of the clients.
- **Symptoms:** It reported `unchanged`.
- **Cause:** Only the row's leaves were merged.
- **Fix:** A row without its exported conflict replaces the whole object. Other removals inside a conflict are rejected.
- **Cost:** None known.
- **Test:** `ImportedRowTest.conflictOfObjectsIsReplacedOnlyByRowWithWholeObject`.
