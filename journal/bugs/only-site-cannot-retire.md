# A restored cluster of one site could not retire its former incarnation

- **Found by** a developer's review, and reproduced on real processes.
- **Symptom:** `site retire` exited with "no other site is reachable". Tombstones wait for that retirement.
- **Cause:** the command asked only the other sites.
- **Fix:** it asks the named site if that has no peers. The running incarnation is never retired. There is no cost.
- **Test:** `RecoveryTest.onlySiteRetiresItsFormerIncarnation`.
