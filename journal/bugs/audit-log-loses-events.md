# The audit log lost events

- **Found by** an independent check of the known issues, which accepted no proof that the losses were unavoidable.
- **Symptom.** Three kills of a node under load left 243 of 3,550 answered requests, and 85 applied writes, without an event. A node that could not write its log kept serving, and one token's requests evicted the events of all others.
- **Cause.** Events stayed in memory for up to 250 ms, a failed write dropped them, and the oldest file was deleted whoever had filled the log.
- **Fix.** The log's thread appends each batch to a journal without a sync, and only then does the shard send the responses or start the writes. The journal moves into compressed frames, and a start replays it.
  After a failure the events stay in memory, and the node answers `no_quorum` to everything but status and repairs. The oldest files are split by credential, and the largest credential loses its events first. The same kills then lost nothing.
- **Rejected.** A frame for each batch: a batch is often one event, which does not compress. A quota that refuses a token's requests: it would stop ordinary use. Files by credential from the start: scripts take all but the newest `audit-*` for final.
  A first version held only the responses, and still left 10 applied writes without an event in three kills.
- **Limits.** A power failure loses what the kernel had not written. The events of repairs during a failure of the log are only in memory. The keys of one backup still evict those of another from `admin-keys-*`.
  Since 0.4.0 the open files are synced once a second in the background, and a stop saves the events in memory beside the journal. A sync before each answer would still add one to every read.
- **Cost.** A node with an unwritable log serves no client's records. One node and its client on three cores of a busy machine ran `curie bench --workload registry --records 10000 --concurrency 256 --extra-rates 3000:10`, twice for 10 s:

| | Before | After |
| --- | --- | --- |
| Operations/s at saturation | 24,392; 23,626 | 17,474; 19,232 |
| Server CPU per operation at saturation, µs | 29.3; 31.9 | 39.1; 37.5 |
| Read p50 at 3,000/s, ms | 0.37; 0.33 | 0.43; 0.50 |
| Read p99, ms | 2.61; 2.06 | 2.71; 2.85 |
| Write p50, ms | 1.45; 1.27 | 1.51; 1.74 |
| Write p99, ms | 5.18; 4.69 | 5.67; 6.07 |

- **Tests.** `AuditLogTest.eventOfAnAnsweredRequestSurvivesACrash`, `startOfARunningWriteSurvivesCompactionsAndACrash`, `unwritableLogRefusesRequestsAndKeepsItsEvents`, `hangingLogFailsItsCallbacksAndKeepsTheirEvents`, `oneTokenEvictsNoEventOfAnother` and `floodAcrossRestartsKeepsEachEventOfSmallerTokensOnce`; `GatewayTest.writeAndResponseFollowTheirEvents` and `unwritableAuditLogRefusesRecordsButNotRepairsOrOutcomes`.
