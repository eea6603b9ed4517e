# A newly added node accepted a revoked token

- **Found by** the simulator's `revocation` check.
- **Symptom.** After a power failure, a gateway acknowledged a revocation, and a node that had joined 4 s earlier showed a later write to that token.
- **Cause.** A change is acknowledged at once if every shard confirms it. The gateway's layout lacked the new node, so its broadcast looked complete, and that node's copy stayed valid for
  up to 2 s. In a cluster of several sites, the fixed wait that the [catalog epoch](../catalog-epoch.md) replaced had hidden this.
- **Fix.** `CatalogPublisher` waits the 2 s unless the coordinator also confirms the version of the layout that the broadcast used.
- **Rejected.** Comparing the layout versions of the shards that answer. After a power failure, all of them can have an old one.
- **Cost.** One round to the coordinator per change. Without a coordinator, or during a change of the layout, a change takes 2 s.
- **A node outside the layout.** One that was removed or never added, but runs, gets no broadcast either. Random simulations found that in 2 of 300 seeds. Its copy now never counts as fresh, so each of its requests
  reads the system partition, and a copy that it read before its addition does not count afterward (`RevocationTest.nodeOutsideTheLayoutRefusesARevokedToken`).
- **A node that misses its removal.** A design review suspected, and the simulator showed, that it accepted a revoked token for up to 2 s. Each shard now remembers which nodes have lately read the catalog from it, and a change waits
  the 2 s unless its broadcast has reached all of them. It also waits while a shard has just restarted, and so has forgotten them (`RevocationTest.removedNodeThatMissesItsRemovalRefusesARevokedToken`).
- **Test.** `CatalogFreshnessTest.revocationOutlastsOldCopiesOnlyIfItsGatewayMayNotKnowAllNodes`.
