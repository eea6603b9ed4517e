# `import --overwrite` rejected an object for a field that was `null`

- **Found by** an independent tester of the clients.
- **Symptoms:** The row was rejected with "a dotted name needs a map", although an object may replace `null`.
- **Cause:** A row holds an object as dotted names, which replace no register above them.
- **Fix:** With `--overwrite`, an import of format version 5 first removes a `null` that is the only value of an ancestor of the row's fields.
- **Cost:** None.
- **Test:** `CopiedRowTest.overwriteReplacesANullWithAnObject`.
