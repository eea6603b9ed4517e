# `import --replace` removed hidden fields after an export from a site of 0.3.0

- **Found by** an independent tester of the clients.
- **Symptoms:** During an upgrade, the command of 0.3.1 exported from a site of 0.3.0 with a token that had hidden fields. `--replace` removed them from every record, and exited with 0.
- **Cause:** The export took an absent `token_hidden_fields` for an empty list.
- **Fix:** Unless the token's role is `admin`, which has no hidden fields, each `_base` records that they are unknown, and `--replace` rejects its row.
- **Cost:** That also rejects the rows of an unrestricted `read` or `write` token, and the command of 0.3.0 rejects them in every mode. An export by the command of 0.3.0 still looks complete, and must be repeated.
- **Test:** `OlderSiteExportTest`.
