# A salvage was refused while the audit log was unwritable

- **Found by** a tester of the [fix of the lost audit events](audit-log-loses-events.md), which caused it. No release has it.
- **Symptom.** The node accepted `salvage.stop`, and answered `salvage.read` with `no_quorum`.
- **Cause.** Every transfer of records needed a written event.
- **Fix.** The events of `salvage.read` wait in memory like those of repairs. Once half of the queue is used they only count their keys, because a full queue would stop the salvage.
- **Cost.** Those events can be lost, which is a [known issue](../../docs/known-issues.md#audit-log).
- **Tests.** `GatewayTest.salvageWorksWhileTheAuditLogIsUnwritable` and `AuditLogTest.largeSalvageDoesNotFillTheQueueOfAnUnwritableLog`.
