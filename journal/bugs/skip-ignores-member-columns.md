# `--skip` ignored an object's columns

- **Found by** an independent tester of the clients.
- **Symptoms:** `--replace --skip lab` of a CSV export reverted `lab.result`.
- **Cause:** Only a column's own name was looked up.
- **Fix:** An export's columns below a skipped name are skipped too.
- **Cost:** None known.
- **Test:** `UneditedValuesTest.skippedObjectOfAnExportIncludesItsMembersColumns`.
- **Later fix:** A tester of the fix found that `--skip lab` was refused unless `lab` had a column of its own. A member's column now suffices (`UneditedValuesTest.skippedObjectNeedsNoColumnOfItsOwn`).
