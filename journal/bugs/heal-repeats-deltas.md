# With 1,024 partitions, heals sent 3 to 4 times their changes

- **Found by** a developer's heals of five sites, after the [queued statuses](queued-statuses-flood-heal.md) were fixed.
- **Symptom:** a third of the deltas arrived twice, and statuses took 1.5 Mbit/s of each link.

| Cause | Fix | Test |
| --- | --- | --- |
| After 700 ms without a status, a receiver dropped its subscription and the deltas in flight. | The subscription is only suspended, until a relay is chosen or the site has been silent for 3 s. Its deltas are still staged, but its seals are not used. | `SlowLinkTest.briefLossOfStatusesRepeatsNoDelta` |
| A stall of 700 ms, as from a heal's TLS handshakes, moved streams to a relay and back. That repeated a quarter of the deltas. | A stream with a backlog, or on a link that has just returned, waits for those 3 s. | `SlowLinkTest.relayTakesOverABacklogOnlyAfterSecondsOfSilence` |
| The first link to return became the relay of all other sites, until their own links followed. | A link relays nothing in its first 2 s after a cut. | `SlowLinkTest.linkThatReturnsFirstRelaysNoDeltas` |
| Each leader sent five statuses a second to each site. | Beyond 32 leaders, a shard's leaders take turns, and the others share one `KeepAlive`. Acknowledgments, changed subscriptions, relayed streams and links that are down keep the full rate. | `StatusPacingTest` |
| A status that was queued at the cut revived its subscription, which the receiver had dropped. Its first deltas were sent again; 11% of all were repeats. | A subscription from before a cut gets nothing in the link's first 2 s. A new one starts at once. | `SlowLinkTest.statusThatWasQueuedAtTheCutRepeatsNoDelta` |
| Level 1 of zstd missed most repetitions between statuses. | Level 3, with small tables. On a heal's recorded frames, statuses shrank from 19 to 12 MB, and compressing 240 MB of deltas took 1.1 s instead of 0.8. | None; measured only |

- **Safety:** a keep-alive only shows that a link is up, as a batch already did. It does not count after a cut or a refused status, so it skips no comparison of branches.
- **Result:** idle sites send a tenth of the statuses. [The figures](../figures-before-0.3.0.md#with-1024-partitions) has the heals.
- **Cost:** a new peer message. In a large shard, pruning, the choice of a relay and the repair of a lost status take up to 2 s longer. A partial heal starts to relay 2 s later.
