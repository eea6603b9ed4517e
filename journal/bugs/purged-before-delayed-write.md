# All sites said `purged` while a concurrent write was in transit

- **Found by** an independent check of the [limits of the fault model](../limits-of-the-fault-model.md#a-site-says-purged-before-a-concurrent-write-arrives).
- **Symptom.** A link delayed a write for 45 s. `curie erase` would exit with 0, and the write's values then reached another site's log.
- **Cause.** The command relied on two complete reports 0.5 s apart, but a purge waits only 15 s for a lagging site.
- **Fix.** Each response has the partition's applied sequences as a `position`. A site writes no delta of a key after its erasure, so the positions of a complete report cover all deltas of that key. The command sends them with the next report, and a site says `purged` only once it has applied them. That arrival has queued another purge.
- **Rejected, and not built.** A site could withhold `purged` by itself until all others have acknowledged. It cannot tell a cut from a stall, so one site that is cut off would keep all others `purging`, which the manual and `ConnectedSitesTest` exclude.
  The erased record's frontier would be a narrower position, but a delete can leave no frontier, and history deltas are not in it.
- **Cost.** One read barrier for each status request. Sites that the operator reaches, but that are cut off from each other, confirm no erasure in a partition with unreplicated writes. A caller of the API must send `after` itself.
- **History in transit.** An independent tester of this fix found that the history which a site fetches after a catch-up is in no position, so a delayed reply brought erased values into the log. The leader now loads the keys of such a reply, and omits the erased ones' entries before it proposes the rest. `DelayedHistoryTest` failed without that.
- **Tests.** `RecoveryTest.erasureStatusAwaitsAConcurrentWriteThatMayBeInTransit` and `PurgeScenarioTest.siteAwaitsNoWriteOfARetiredSite`. `delayedWriteReachesNoLogAfterAllSitesReportThePurge` keeps its faults and timing, but now asks twice, as the command does, and also checks the final purge.
