# After a rebuild of the other site, expired history stayed on disk

- **Found by** an independent tester of the fixes of replication, before their release.
- **Symptom:** with two sites, one kept its expired entries until the other's former incarnation was retired.
- **Cause:** a deletion needs the clock of another site, and took it from `as_of`, which stands still until that retirement.
- **Fix:** each partition's status also tells the day of its site's clock.
- **Cost:** three bytes in each status.
- **Test:** `HistoryExpiryTest.expiryWaitsForNoRetirementOfTheOtherSitesFormerIncarnation`.
