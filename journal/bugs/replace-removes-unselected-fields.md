# `--replace` removed fields outside the export's `--fields`

- **Found by** an independent tester of the clients.
- **Symptoms:** An unedited export of `address.city` removed the rest of an `address` in conflict.
- **Cause:** The enclosing conflict was unset without a check of the selection.
- **Fix:** Every removal first checks all leaves below it, hidden values included, against the selection and `--skip`.
- **Cost:** An edit inside such a conflict is rejected until the conflict is resolved.
- **Test:** `ImportedRowTest.conflictOfObjectsIsReplacedOnlyByRowWithWholeObject`.
