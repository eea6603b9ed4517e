# `--hide 'hiv, notes'` did not hide `notes`

- **Found by** an independent tester of the clients, as a lead.
- **Symptoms:** The token was created, and could read `notes`. `--fields`, `--field` and the fields of an index named the wrong field in the same way.
- **Cause:** The command split at the comma, and `" notes"` is a valid name of another field.
- **Fix:** Every comma-separated argument with whitespace beside a comma is refused. Trimming would have changed the meaning of a list that names such a field.
- **Cost:** A name that starts or ends with whitespace needs an argument of its own. Existing tokens keep their names, so the changelog says to check them.
- **Test:** `OfflineCommandsTest.listWithWhitespaceBesideACommaIsRefused`.
