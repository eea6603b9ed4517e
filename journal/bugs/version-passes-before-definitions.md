# `Curie-After` passed before the definitions that its version saw

- **Found by** an independent tester of the core.
- **Symptom.** For up to a second after an index was replaced, another site accepted the version of a later write, and answered from the old index, or with 400. Likewise, it still required a context.
- **Cause.** The request waited for the version's epochs, but used the shard's cached definitions.
- **Fix.** It also waits for a read of the definitions, unless the copy is from an epoch that covers the version. If their partition has no majority, the copy is used.
- **Second fix.** With 150 ms between a site's nodes, a tester saw 1 of 36 such queries use a replaced index. The wait was skipped once a read was 200 ms overdue, and
  a read of the control members' copies counted for the current epoch, whatever they held. Now only the epoch whose definitions were read counts, and only a read
  that has failed with `no_quorum` lifts the wait, for the epochs up to then. After another failure the request gets `overloaded`.
- **Replaced by** the [catalog epoch](../catalog-epoch.md). The request waits only if an admission has changed the definitions, and gets `no_quorum` if no copy has that change.
- **Tests.** `RemoteRestrictionTest.versionCoversTheDefinitionsBeforeItsWrite`, `RemoteDefinitionTest.versionAwaitsAnOverdueReadOfTheDefinitions`.
