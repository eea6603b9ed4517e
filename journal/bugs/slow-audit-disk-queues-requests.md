# Requests queued without bound behind a slow audit disk

- **Found by** a tester of the [fix of the lost audit events](audit-log-loses-events.md), which caused it. No release has it.
- **Symptom.** With 500 ms for each write of the log and 10 requests/s, the latency reached 103 s, and nothing was refused. A write could start long after its client had retried it.
- **Cause.** Each period queued a batch behind the waiting ones, and each answer reset the count of stalled periods.
- **Fix.** A shard has one batch in the log at a time, so a callback waits for at most two, and a stall fails both. A write whose wait has exceeded the transfer timeout gets `overloaded` instead of starting.
- **Tests.** `AuditLogTest.slowLogAnswersEachCallbackWithinTwoBatches` and `GatewayTest.writeThatHasWaitedTooLongForItsEventDoesNotStart`. `recordsOnlyTheRunningWritesThatSpanAWholePeriod` now delivers the answer to its first batch.
