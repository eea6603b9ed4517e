# A newly added node accepted a revoked token

- **Found by** the simulator's `revocation` check.
- **Symptom.** After a power failure, a gateway acknowledged a revocation, and a node that had joined 4 s earlier showed a later write to that token.
- **Cause.** A change is acknowledged at once if every shard confirms it. The gateway's layout lacked the new node, so its broadcast looked complete, and that node's copy stayed valid for
  up to 2 s. In a cluster of several sites, the fixed wait that the [catalog epoch](catalog-epoch.md) replaced had hidden this.
- **Fix.** `CatalogPublisher` waits the 2 s unless the coordinator also confirms the version of the layout that the broadcast used.
- **Rejected.** Comparing the layout versions of the shards that answer. After a power failure, all of them can have an old one.
- **Cost.** One round to the coordinator per change. Without a coordinator, or during a change of the layout, a change takes 2 s.
- **Not examined.** A node that was removed from the layout, but still runs, gets no broadcast either.
- **Test.** `CatalogFreshnessTest.revocationOutlastsOldCopiesOnlyIfItsGatewayMayNotKnowAllNodes`.
