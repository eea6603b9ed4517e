# `Curie-After` passed before the definitions that its version saw

- **Found by** an independent tester of the core.
- **Symptom.** For up to a second after an index was replaced, another site accepted the version of a later write, and answered from the old index, or with 400. Likewise, it still required a context.
- **Cause.** The request waited for the version's epochs, but used the shard's cached definitions.
- **Fix.** It also waits for a read of the definitions, unless the copy is from an epoch that covers the version. If their partition does not answer, the copy is used.
- **Cost.** A request whose version is under a second old can wait for one read in its site. Concurrent requests share it.
- **Test.** `RemoteRestrictionTest.versionCoversTheDefinitionsBeforeItsWrite`.
