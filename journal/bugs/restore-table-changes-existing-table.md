# `restore-table` wrote into its source, and replaced the options of its target

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** With the source as its target, it brought back deleted records. An existing empty target lost its `require_context` and `field_types`.
- **Cause.** A table whose records all equal the backup's counted as an interrupted copy, and the target was always declared anew.
- **Fix.** An existing table with the source's name must be marked as a copy. An existing target keeps its `require_context`, and its `field_types` unless it has none.
- **Cost.** Records that violate the target's own types are rejected. A same-name copy that is interrupted between its declaration and its mark must be dropped before the repetition.
- **Test.** `TableCopyOptionsTest.sourceIsATargetOnlyAfterItsDrop`, `existingTargetKeepsItsOptions`.
