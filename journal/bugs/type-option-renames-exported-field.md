# `--type` renamed a field of a CSV export

- **Found by** an independent tester of the clients.
- **Symptoms:** `-t 'Onset Date=date'` gave every row a second field beside `onset_date`, which missed the edit.
- **Cause:** The option's spelling took precedence over the exported title.
- **Fix:** An exported title names its field, as in JSON Lines.
- **Cost:** Another spelling needs `--rename`.
- **Test:** `ImportedRowTest.typeOptionKeepsTheSpellingOfAnExportedField`.
