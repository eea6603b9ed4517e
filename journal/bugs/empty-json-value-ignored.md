# `--empty clear` ignored empty values in JSON Lines

- **Found by** a second independent tester of the clients.
- **Symptoms:** An empty set, or a marker in place of an object, gave `unchanged`.
- **Cause:** Both counted as not mentioned.
- **Fix:** Both count as empty.
- **Cost:** None known.
- **Test:** `ImportedRowTest.emptyJsonValuesClearFields`.
