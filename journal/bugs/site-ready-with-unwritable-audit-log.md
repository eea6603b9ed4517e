# A site was `ready` while all its nodes refused records

- **Found by** a tester of the [fix of the lost audit events](audit-log-loses-events.md), which caused it. No release has it.
- **Symptom.** With three full audit volumes, each read got `no_quorum`, and `/sitez` answered 200.
- **Cause.** Only `/readyz` knew the state of the log.
- **Fix.** Such a node answers `/sitez` with `unavailable`. Its `Topology` has `NO_COORDINATOR`, the one value for which Java clients ask the other nodes before they leave the site.
- **Limits.** The status still shows the site as `healthy`; `curie_audit_unwritable` and its alert name the nodes.
- **Tests.** `DamagedSiteTest.nodeWithAnUnwritableAuditLogDoesNotReportItsSiteAsReady` and `GatewayTest.nodeWithAnUnwritableAuditLogSendsNoReadyTopology`.
