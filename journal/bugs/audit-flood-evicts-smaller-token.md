# A flood still evicts events of a smaller token

- **Found by** a tester of the [fix of the lost audit events](audit-log-loses-events.md). It is open, and no fix was attempted.
- **Symptom.** A token with 40% of the budget kept 30 of its 160 events after another had logged five times as much.
- **Cause.** The eviction compares only archived bytes, within a quarter of the budget.
- **Possible fix.** Compare each credential's bytes in the whole log, which needs a count for each file that survives a restart, and let the archive grow. The manual now states the actual share.
- **Test.** `AuditLogTest.floodEvictsNoEventOfATokenWithAThirdOfTheBudget`, which is expected to fail.
