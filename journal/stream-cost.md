# The cost of streams between sites

## Problem

Streams, epochs, compression and their log entries take about 30 of 353 µs per operation in a profile of 0.2.0. Most of that work is
done per partition and epoch, or per partition and heartbeat, however few deltas there are.

## Measurements

`StreamCostBenchmark` simulates 5 x 3 nodes at 15,000 requests/s for 3 s, with small records. Each column is one run of one seed, and
counts are per request. Allocation includes the simulator's own. CPU time and wire bytes were not measured.

| | 12 partitions, before | **Pruning once a second** | And epochs of 200 ms | The same with 256 partitions |
| --- | --- | --- | --- | --- |
| `PruneBacklog` entries | 0.021 | 0.004 | 0.004 | 0.102 |
| `StageDeltas` entries | 0.189 | 0.189 | 0.096 | 0.524 |
| `Advance` entries | 0.039 | 0.039 | 0.021 | 0.312 |
| Stream batches | 0.218 | 0.219 | 0.115 | 2.399 |
| Statuses | 0.086 | 0.086 | 0.086 | 0.998 |
| Allocated KB | 58.7 | 58.0 | 54.0 | 111.2 |
| p99 of writes, gets and pages, ms | 9.7, 7.3, 10.9 | 9.4, 7.1, 10.7 | 9.6, 6.0, 9.9 | 15.0, 9.6, 21.0 |
| p99 of remote visibility, ms | 234 | 228 | 421 | 424 |

Two runs with 256 partitions and epochs of 100 ms gave no result within a timeout of 100 s on a busy machine.

## Decision

Neither variant is in use. In commit 31c8a068, a leader prunes at every fifth heartbeat while its delta log is smaller than one chunk.
That saved 1% of the allocation and does nothing for a busy partition, and it had not been through all fault tests, so it was reverted in favor of item 5 below.
Epochs still last 100 ms.

## What remains

None of these is built.

1. **Seals per pair of shards.** With 256 partitions, about four of five batches stage nothing. Send their seals in one message per
   destination, collected as `StatusPacer` collects keep-alives. Acknowledgments should travel there too: today any new delta makes a whole status urgent.
2. **Compress once.** `Batch.generation` and the destination's leaders differ by site, so only a `DeltaRun` can be shared. Short runs would
   lose the connection's zstd history, so compare wire bytes first.
3. **Longer epochs under load.** The coordinator should choose the length and send it in `Announcement`, because a shard that releases
   earlier than the others makes its writes read the register. Beyond about 230 ms, visibility would miss its target of 500 ms.
4. **Build `PartitionProgress` once per report.** `PartitionLeader.update` builds it for every batch of events, but it is sent at the release.
   `pollAdmissibleEpochs` must still run, and a divergence must still be reported at once.
5. **Prune in `Advance`,** which also helps busy partitions. An idle partition has no advances, and still needs `PruneBacklog`.
6. **Spread a checkpoint's saves.** Once one is due, `GroupHost.flush` can save one replica per iteration. The final pass then writes only what changed since.
7. **Sync the end mark with the next frame.** One sync covers one file, so the mark must move into alternating blocks of the segment.
8. **Reuse the buffers of `PackedEntries` and log entries,** and give the young generation an absolute size.
