# A dry run missed rejections

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** A repeated key passed the dry run and failed the import.
- **Cause:** It neither remembered nor evaluated its writes.
- **Fix:** It simulates each write, and keeps the results for the keys that a first pass finds repeated.
- **Cost:** The file is read twice; a pipe's rows stay in memory. Erased keys are still missed.
- **Test:** `ImportedRowTest.dryRunRejectsRepeatedKey`.
