# Pacing a busy shard's polls and commits

## Problem

A poll of the sockets, with the frames that follow it, and a commit of the log each cost about the same whatever they carry. An unpaced shard therefore spends all its spare time on smaller batches.
In experiments on ebdf0299 with a site of 40 nodes, an operation cost 2,030, 1,680, 960 and 560 µs at 470, 940, 1,875 and 3,750 operations/s per node. Those nodes shared one JVM with time dilated 16 times, which overstates CPU time about 1.5 times.
This model fitted the shard's time in 65 windows within 13%, though frames and iterations are correlated:

```
µs per node and second = 108,000 + 190 x operations + 107 x peer frames + 28 x iterations
the log's thread: 300 per commit
```

## Prototypes on 40 nodes

Each ran in three alternating windows at 3,750 operations/s per node, against 616 µs. The host was shared, so totals are good to about 15%.

| Change | Gain, µs | Verdict |
| --- | --- | --- |
| Poll at most once per millisecond | 63 to 150 | Kept, by load. On three nodes in real time, it took a write's median from 1.6 to 6.7 ms. |
| Start a commit at most every 2 ms | 24 to 30 | Kept, by load |
| One `O_DSYNC` write per commit | 10 to 30 | No. After a garbled last frame, a replica would [need both peers](log-tail.md). |
| A record layer of our own instead of TLS | 8 to 22 | No. It is cryptography that nobody has reviewed. |
| Heartbeats that ride on appends; pacing only the Raft rounds; one stream per pair of shards | 4; 9; at most 6 | No |
| Reads without a barrier | 8 | No. Two windows had a wrong answer. |
| The shard writes the log itself | About 10% | No. A slow disk would stall reads and heartbeats. |
| One shard per node instead of two; 120 partitions instead of 1,024 | 200; 35 | Open |

A sketch with the same messages and no database cost 84 µs with a tick of 1 ms, and 366 to 533 without one.

## Fixed intervals in the reference run

One cluster on an idle machine with 32 AMD EPYC cores changed its intervals every second, by the wall clock, so each cell has four samples of 0.85 s (two at 20,000/s).
Times are the p50/p99 of writes, reads and pages in ms. The slice is the least time for which an iteration applies entries.

| Poll; commit; slice, ms | Saturation: operations/s; µs | 45,000/s: µs | Times | 20,000/s: µs | Times |
| --- | --- | --- | --- | --- | --- |
| 0; 0; 0.3 | Lost | 306 | 5.2/27, 2.4/22, 3.8/26 | Lost | 3.4/14, 0.9/7, 1.3/9 |
| 0; 0; 1 | 65,400; 195 | 302 | 5.5/25, 2.5/20, 4.3/28 | 536 | 3.1/11, 0.8/8, 1.2/11 |
| 0; 2.5; 0.3 | Lost | 300 | 5.4/24, 2.2/20, 3.6/25 | 564 | 4.0/13, 0.9/8, 1.4/11 |
| 0; 5; 0.3 | Lost | 297 | 6.7/24, 1.9/18, 3.5/29 | 513 | 5.1/15, 0.8/8, 1.2/12 |
| 0.5; 2.5; 0.3 | 77,300; 177 | 270 | 6.7/23, 3.3/19, 4.9/24 | 463 | 4.6/12, 1.9/9, 2.5/12 |
| 1; 0; 0.3 | 75,400; 180 | 252 | 8.8/29, 5.2/25, 7.2/34 | 407 | 5.8/14, 3.3/11, 4.4/16 |
| 1; 4; 0.3 | 76,000; 178 | 236 | 9.3/22, 4.8/17, 6.7/29 | 378 | 6.8/14, 3.0/10, 4.1/16 |
| 2; 4; 1 | 69,400; 174 | 214 | 13.1/27, 7.9/23, 10.6/37 | 330 | 9.5/19, 5.4/15, 7.3/24 |
| 3; 6; 2 | 60,000; 179 | 199 | 16.9/32, 10.4/28, 13.8/48 | 294 | 12.6/26, 6.7/20, 9.7/36 |

Three cells were lost with a part of the output. The last sample of a phase overlapped its end, which spoiled the fourth, and may have lowered the rate of 65,400.

- **Spacing the commits alone gains almost nothing,** which we had not expected. The time that the log's thread gives up goes into more iterations. With spaced polls it saves another 6%.
- **A busy shard's p99 does not rise** with intervals up to 1 and 4 ms, although its median does. Its core has fewer waiting threads.
- **At 20,000/s any pacing raises the p99,** and that is about the highest rate within 10 ms.
- Longer intervals starve a closed loop, and save little more at saturation.

## Decision

`ShardPacing` smooths the fraction of the time in which the shard does not wait, over 100 ms. The intervals are zero up to 55%, and grow linearly to 1 ms and 4 ms at 85%. A sleep between two polls counts as waiting,
so the rule settles where the shard keeps some idle time. A first version with 60% and 95% cost 186 µs at saturation, and did not raise the p99 at 20,000/s. The present thresholds pace a little earlier.

A timer ends the sleep early, without a poll, so slices of background work go on. Output is never delayed. A frame of 256 KiB does not wait, and each commit keeps both its syncs.
The simulator paces its commits by the same rule, but not its polls. Pacing on 40 nodes was not measured again.
