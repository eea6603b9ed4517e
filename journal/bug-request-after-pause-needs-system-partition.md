# A request just after a pause needs the definitions' partition (open)

- **Found by** an independent tester of the core.
- **Symptom.** While partition 0 lacks its majority, a request for another partition that reaches a node just after a pause of 2 s waits 4 to 8 s and gets `no_quorum`, in 6 of 6 trials.
  A retry succeeds, and nothing is lost or wrong.
- **Cause.** The request finds the shard's copy of the definitions expired, and waits in `CatalogCache.refresh` for a read of the system table, which fails.
  Meanwhile `extendIfOverdue` renews the copy from the control members, but releases no waiter.
- **Rejected design, not built.** Releasing the waiters once the copy is fresh. Most need a current copy: lookups of unknown names and tokens, and changes of definitions. The others include
  requests that wait because of a heal. The members' copies can lack the revocations of a [split of under 10 s](bug-remote-restriction-follows-its-effects.md), so while partition 0 is only slow,
  a released request could pass where it now gets `unauthenticated`. A fix must tell these waiters apart, in `Gateway`, `RequestDispatcher` and `WriteGuard`.
- **Test.** `RemoteDefinitionTest.requestAfterAPauseSucceedsWithoutTheSystemPartition`, expected to fail. The same request passes a second later.
