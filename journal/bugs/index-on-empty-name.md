# An index on an empty field name stopped a site

- **Found by** an independent tester of resource limits.
- **Symptom:** After one binary `PutIndex`, nodes halted at every start.
- **Cause:** The catalog stored a dotted name that it could not parse.
- **Fix:** Such a definition is refused. A stored one is ignored, with a warning.
- **Cost:** None.
- **Test:** `InvalidDefinitionTest`.
