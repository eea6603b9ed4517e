# Two sites waited for each other, and stopped admitting a third site's writes

- **Found by** an independent tester of replication, with one cut link and unequal heaps.
- **Symptom.** Neither the middle site of a chain nor the last showed the first site's writes until the cut link returned. The status named `dependency`.
- **Cause.** The middle site admitted a lagging stream only as far as its neighbor had staged it. The next epoch was too large for the neighbor, which needed a catch-up from a site that had applied it.
- **Fix.** Each wait of `InSyncSites.limitReplay` ends after 6 s without progress, or with one catch-up of the neighbor. The status has the new cause `neighbor`.
- **Failed attempts.** None. Sending the gap in `PeerUpdate` would have closed only this cycle.
- **Cost.** A neighbor that is stuck for over 6 s misses this site's new writes until it has the stream too.
- **Tests.** `ConnectedSitesTest.siteThatAwaitsACatchUpFromItsNeighborDoesNotStopThatNeighbor`, `statusNamesTheNeighborThatReceivesNoRows` and `writesCrossAnyConnectedTopology`.

## The waits of an admission

| Wait | Why it ends under continuous writes |
| --- | --- |
| A replay, for an in-sync site | That site stages another epoch, 6 s pass, or its one catch-up ends or receives no rows for 60 s. |
| A staged round, for the other sites' rounds | The lowest round waits for nobody. A site without rows is ignored after 60 s. [Old progress expires](chain-progress-circulates.md). |
| A staged round, for a site that is expected to start | 10 s |
| A staged round, for the first lags of a new coordinator | 5 s |
| Further rounds | Each must be a quarter shorter than the shortest so far, with one exception. |
| The choice of a source | 2 s |
| The next pin | 5 s, and then the staged round is admitted. |
| An unreachable source | It returns, or the catch-up [is in the way](outage-discards-catch-up.md) and is aborted. |
| A slow stream, for a catch-up | 5 s, or the end of a catch-up that covers it |
| An epoch that exceeds the memory, for a catch-up | Its origin has applied it, and each site on the path waits only as above. |
| A leader's report, for deferred joins | Only rows add them. |
| A leader's report, for the tag spool | [Writes cannot prolong the drain](live-writes-prevent-admission.md). A follower without rows delays its start by 3 s. |
| A leader's offer, for the running merge | The coordinator admits nothing more without the offer. |
| The next catch-up, for the write-back | Only rows and earlier writes made hidden versions. |
