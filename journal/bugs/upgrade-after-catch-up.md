# An upgrade soon after a catch-up halted the site

- **Found by** an independent tester of upgrades.
- **Symptom:** Every node halted at every start with `MalformedDataException`.
- **Cause:** The replay treated rows that format 1 had staged as prepared records, and overwrote a diff with a write-back entry.
- **Fix:** Such rows have no prepared version.
- **Cost:** None.
- **Test:** `ResumedCommandTest.deltaThatVersion1RowsCoverLeavesThemIntact`.
