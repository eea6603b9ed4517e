# Where the main job's time goes in 0.3.1

## Method

The [reference set-up](../docs/benchmarks.md) ran three times at ed873cdd, with a split of 20 s: five sites of three nodes on 15 cores of one idle machine, and 300,000 records.
**That is not the full size** of 5 x 40 machines and 400 million records. Each node stands for a machine, and has one shard.

```sh
SPLIT_SECONDS=20 RATES=45000 bin/bench-reference
```

A sampler read `/proc/PID/task/TID/stat` and `schedstat` of each shard's thread ten times a second, and each node's metrics once a second. It shared the machine's cores. A node has finished the load or the heal
at its last sample of `curie_replication_lag_seconds` above 2, which can be up to 2 s late. Each cell has the three runs, or their range. No request failed, and no answer was wrong.

## The table

| | Load | Saturation | 45,000 a second | Split | Heal |
| --- | --- | --- | --- | --- | --- |
| Result | 48, 36, 42 s | 70,000 to 77,000/s | Held | 35,000 to 38,000/s | 20, 38, 37 s, at 32,000 to 38,000/s |
| Limit | 3.4 s | 326,000/s | | | Not known; see below |
| Half of the nodes had finished, s | 47, 35, 41 | | | | 24, 40, 38 |
| 90% had, s | 48, 37, 42 | | | | 24, 40, 38 |
| The last one had, s | 48, 37, 42 | | | | 24, 40, 38 |
| Median write, ms | 450 to 500 a bulk | 14 to 15 | 5.0 to 5.5 | 3.4 to 3.9 | 11 to 20 |
| Its p99, ms | 1,900 to 7,600 | 38 to 66 | 22 to 25 | 19 to 28 | 2,349; 83; 1,368 |
| Median read, ms | | 9.1 to 9.7 | 2.1 to 2.4 | 1.0 to 1.3 | 7 to 14 |
| Its p99, ms | | 31 to 36 | 18 to 21 | 16 to 24 | 2,294; 74; 1,271 |
| A shard computes, % of the time | 37 to 42 | 59 | 48 to 50 | 38 to 40 | 48 to 53 |
| It is in the kernel, which includes sending | 2 to 3 | 9 | 18 | 19 to 21 | 8 to 11 |
| It waits for a core | 32 to 38 | 22 to 23 | 20 to 21 | 17 to 18 | 26 to 27 |
| It waits for the disk | 0 | 0 | 0 | 0 | 0 |
| It sleeps, for a message, a sync or a collection | 18 to 29 | 9 to 10 | 12 to 13 | 21 to 24 | 12 to 16 |
| The node's threads use this much of a core | 83 to 93 | 96 to 97 | 92 to 93 | 81 to 83 | 98 to 99 |

The limits divide the 15 cores by the [roofline](roofline.md): 170 µs for a write in five sites, and 46 µs for the mix. The load is 11 to 14 times from its limit, and saturation 4.2 to 4.6 times.
The heal sent 153, 338 and 306 MB, which one link of 1 Gbit/s would carry in under 3 s. Its least CPU time was not counted. Other threads write the log, so the row for the disk does not include syncs.

## What it shows

- **The nodes are busy, and there is no long tail.** The last node finished within 0.3 s of the 90%. A site admits a catch-up as a whole, so its nodes finish together.
- **The heal competes for cores with the clients.** It runs at half the saturated rate, but that already takes over 80% of each core, because batches are smaller at a lower rate.
  In the third run, the two sites of the smaller side finished 4 s before the others. The cause of that was not traced.
- **A shard waits for a core for a fifth to a third of its time,** because its node's other threads take 22% to 50% of one. The [stage table](stage-table.md) divides that CPU time.

So a faster heal needs less work for each operation, and not another way to coordinate. That is speed work, which 0.3.1 does not include.

## What the fixes cost

Commits a94f4532 and 2144c69f ran the same command alternately, three times each, without the sampler. The fixes did not lower the saturated rate.

| | a94f4532 | 2144c69f |
| --- | --- | --- |
| Operations/s at saturation | 71,789; 80,334; 68,980 | 83,299; 86,840; 80,870 |
| Server CPU per operation, µs | 202; 179; 209 | 173; 166; 178 |
| Worst p99 at 45,000/s, ms | 25; 24; 29 | 25; 24; 43 |
| Rate during the heal | 31,885; 39,963; 34,336 | 40,981; 42,504; 37,849 |
| Converged, s | 21; 30; 37 | 26; 28; 17 |
| Worst p99 during the heal, ms | 3,070; 253; 194 | 651; 784; 1,156 |
| Failed requests during the heal | 0; 0; 0 | **5,750**; 0; 0 |

No answer was wrong. The codes of those failures were not kept. The heal's rate is half of each run's own saturation, so the second commit healed under more load.

## Failed requests

The same cluster then healed under a fixed rate (`--rate`, with `--warmup 40 --duration 10 --split 20`), while the load generator printed each failure. No answer was wrong, no pause exceeded 91 ms, and no coordinator changed.

| Commit | Operations/s | Failed requests in three heals | When |
| --- | --- | --- | --- |
| 7742c475 | 43,000 | 0; 0; 0 | |
| 7742c475 | 49,000 | 808; 0; 0 | 4 to 9 s into the transfer |
| d7672a7e, in which background work yields to clients | 49,000 | 14,883; 0; 0 | At the admission, and 4 s after it |

Every failure was `overloaded`: the node had too many requests in flight, or too many large reads. The load is an open loop, so a node that falls behind for two seconds reaches that bound.
Yielding did not remove the failures. Three runs cannot show whether it changed their frequency.
