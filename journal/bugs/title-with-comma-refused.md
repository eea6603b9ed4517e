# `--skip 'Name, first'` was refused

- **Found by** an independent tester of the import's fixes.
- **Symptom:** The import exited with 2, and so did `--key` with that title.
- **Cause:** The [check of lists](space-in-list-hides-no-field.md) also covered the options that keep a comma before a space.
- **Fix:** It covers only the arguments that split at every comma.
- **Test:** `titleWithACommaCanBeSkipped`.
