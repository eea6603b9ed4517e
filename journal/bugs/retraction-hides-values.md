# Beside a retraction, reads omitted a value, and the history the retraction

- **Found by:** an independent tester of the core.
- **Symptom:** If `null` was displayed before a map, no read listed the second value of a member of that map. A history entry listed the object twice, and no `null`.
- **Cause:** Both assumed that a conflict's map is its first value.
- **Fix:** A read lists the conflicts inside a hidden map, which a discard can resolve and an export keeps. `FieldChanges` searches for the map.
- **Cost:** `conflicts` can have a path that `fields` lacks.
- **Tests:** `RetractionTest`, `EditedCellsTest.conflictInsideAHiddenMapIsExportedWithoutACell`.
