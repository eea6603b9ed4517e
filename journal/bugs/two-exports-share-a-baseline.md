# Equal counter edits of two exports counted once

- **Found by** the developer of [idempotent edits](import-in-two-sites-adds-counters.md), from the code.
- **Symptoms:** Two users exported a counter of 5 from one idle site, changed it to 6, and imported their files in two cut-off sites. It became 6 instead of 7.
- **Cause:** An edit's id is a hash of `_base`, which depended only on the record and the read's version.
- **Fix:** The `_base` of a row with a counter includes a random digest.
- **Cost:** 8 characters in such a row. Exports of 0.1.0 have no such digest, so two of an unchanged record cannot be told from copies of one.
- **Test:** `UneditedValuesTest.equalCounterEditsOfTwoExportsBothCount`, which replays one scan to get equal versions.
- **Since 0.3.0:** `_base` has a random [export id](../reimporting-exports.md).
