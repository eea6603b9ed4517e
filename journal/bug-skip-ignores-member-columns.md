# `--skip` ignored an object's columns

- **Found by** an independent tester of the clients.
- **Symptoms:** `--replace --skip lab` of a CSV export reverted `lab.result`.
- **Cause:** Only a column's own name was looked up.
- **Fix:** An export's columns below a skipped name are skipped too.
- **Cost:** None known.
- **Test:** `UneditedValuesTest.skippedObjectOfAnExportIncludesItsMembersColumns`.
- **Still open.** A tester of the fix found that `--skip lab` is refused unless `lab` has a column of its own (`UneditedValuesTest.skippedObjectNeedsNoColumnOfItsOwn`).
