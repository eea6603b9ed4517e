# A table that was recreated with safe writes stayed unsafe in other sites

- **Found by** an independent tester of the core.
- **Symptom.** While a third site was down, a table without `require_context` was dropped and created again with it. For up to a second, another site showed
  the new records, and let a write without a context replace their values.
- **Cause.** Only a change of an existing table [waited](remote-restriction-follows-its-effects.md) for the other sites' copies to expire.
- **Fix.** A recreation waits too. So does a request that finds a safe table within 2 s of a change of the definitions, because it may be a retry.
- **Cost.** These requests took 2 s in a cluster of several sites.
- **Replaced by** the [catalog epoch](../catalog-epoch.md), which needs no wait.
- **Test.** `RemoteRestrictionTest.recreatedTableRequiresAContextWhereItsRecordsShow`.
