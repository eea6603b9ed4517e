# Corrected rejected rows were written to other rows' records

- **Found by** an independent tester of the clients.
- **Symptoms:** With `--generate-keys`, a corrected `FILE.rejected.jsonl` changed other records, with exit code 0, after a JSON library had saved it,
  a line was split, or the error lines were removed. So did a CSV file without its column `_key`.
- **Cause:** An error line was recognized by its exact bytes, and a row without a saved key got that of its number among the rejected rows.
- **Fix:** Error lines are parsed. A row without a saved key is refused if the file's name or an earlier error line shows that it holds rejected rows.
- **Cost:** Rejected rows of an import with `--key` need another file name to get generated keys, unless [their key was missing](keyless-rejects-refused.md). A file with another name and no `_key` at all cannot be told from a new one.
- **Test:** `ReimportedFileTest.correctedRejectsChangeNoOtherRecord`.
