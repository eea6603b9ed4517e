# `import --replace` deleted a record that had survived a delete

- **Found by** independent testers of the clients and of recovery.
- **Symptoms:** The documented undo reported `updated`, and the record was absent in every site.
- **Cause:** Fields of another type were unset in an update of their own. A survivor has no existence entry, so it ended with its last field.
- **Fix:** One update may now unset a field and refill it with concurrent puts, and it sends `keep`. Only the validation of updates changed; their
  evaluation did not.
- **Cost:** A site that is not upgraded refuses such rows.
- **Test:** `ImportedRowTest.replaceRestoresAndConfirmsRecordThatSurvivedDelete`.
