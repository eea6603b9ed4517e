# A request just after a pause needs the definitions' partition

- **Found by** an independent tester of the core.
- **Symptom.** While partition 0 lacks its majority, a request for another partition that reaches a node just after a pause of 2 s waits 4 to 8 s and gets `no_quorum`, in 6 of 6 trials.
  A retry succeeds, and nothing is lost or wrong.
- **Cause.** The request finds the shard's copy of the definitions expired, and waits in `CatalogCache.refresh` for a read of the system table, which fails.
  Meanwhile `extendIfOverdue` renews the copy from the control members, but releases no waiter.
- **Rejected at first.** Releasing the waiters once the copy is fresh. Lookups of unknown names and tokens, and changes of definitions, need a current copy. And the members' copies could lack the
  revocations of a [split of under 10 s](remote-restriction-follows-its-effects.md).
- **Fix.** A waiter names the [catalog epoch](../catalog-epoch.md) that it needs, and any copy that has reached it releases the waiter (`CatalogCache.awaitFreshCopy`). Only those that need a current copy wait for the partition.
- **Test.** `RemoteDefinitionTest.requestAfterAPauseSucceedsWithoutTheSystemPartition`.
