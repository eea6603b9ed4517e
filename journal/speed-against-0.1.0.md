# Speed against 0.1.0

## Problem

The [epoch grants](epoch-grants.md), the [collector](heap-and-collector.md), the [scheduler](work-scheduler.md) and [cheaper applying](apply-cost.md) were each measured alone.
Together they were to give 4x the rate of 0.1.0 within a p99 of 10 ms, at 0.45x its CPU per operation. Hosts differ by 2x and short trials miss checkpoints, so
that needs both builds on one host, with long phases.

## Method

4f79e36 (0.1.0) and a6b06cb ran alternately on one machine, each with its own load generator and default collector (ZGC; G1), in the
[documented shape](../docs/performance.md#throughput-and-latency). a6b06cb predates the young generation's minimum of 15% (ad12f6c).

4f79e36 has no `--extra-rates`, so both builds got these lines after `Steps.runWarmup` in `RegistryWorkload`, and ran with `--warmup 50 --duration 10`.
The first phase drains the warm-up's backlog, and the closed loop comes last, when the JVMs are warm. Each run was stopped before its final comparison of sites.

```java
Steps.runTimedPhase(run, "settle", source, Pacing.createOpenLoop(9000.0), 3);
for (int rate : new int[] {9000, 24000}) {
  Steps.runTimedPhase(run, "open-" + rate, source, Pacing.createOpenLoop((double) rate), 60);
}
```

## Runs

Cells list the three runs in order. The host was contended at first, and the first run of 4f79e36 reached its timeout during the phase at 24,000/s.
3,767 writes of its load ended as `outcome_unknown`. No other request failed, and no checked answer was wrong.

| Figure | 4f79e36 | a6b06cb |
| --- | --- | --- |
| Virtual CPUs waiting for the host, s in total | 1,629; 26; 2 | 508; 203; 5 |
| Load: records/s | 4,716; 7,426; 8,075 | 7,690; 8,370; 9,308 |
| CPU per record, µs | 2,753; 1,697; 1,620 | 1,760; 1,534; 1,303 |
| Warm-up: operations/s | 20,595; 48,775; 48,259 | 42,540; 46,211; 52,700 |
| **9,000/s**: CPU per operation, µs | 1,275; 1,037; 1,065 | 895; 833; 790 |
| Write p50, ms | 9.9; 2.0; 2.1 | 2.4; 1.4; 1.4 |
| Write p99 | 55.0; 13.7; 14.9 | 18.7; 14.6; 17.8 |
| Read p99 | 38.3; 5.2; 5.9 | 6.8; 4.7; 4.7 |
| Page p99 | 62.7; 9.8; 11.2 | 9.6; 7.4; 7.3 |
| Count p99 | 65.0; 10.0; 11.3 | 8.8; 6.9; 7.1 |
| Visibility p99 | 336; 116; 117 | 267; 254; 250 |
| **24,000/s**: CPU per operation, µs | none; 472; 483 | 461; 458; 488 |
| Write p50, ms | none; 2.2; 2.4 | 2.9; 2.5; 2.4 |
| Write p99 | none; 15.5; 19.7 | 18.6; 17.1; 23.6 |
| Read p99 | none; 9.2; 10.0 | 12.0; 9.7; 12.9 |
| Page p99 | none; 16.6; 18.7 | 17.7; 15.2; 19.2 |
| Count p99 | none; 16.5; 18.7 | 15.7; 13.8; 18.4 |
| Visibility p99 | none; 134; 152 | 281; 275; 278 |
| **Closed loop of 1,000**: operations/s | none; 69,468; 69,466 | 69,855; 70,000; 68,257 |
| CPU per operation, µs | none; 197; 196 | 204; 202; 209 |
| Write p99, ms | none; 55; 62 | 54; 58; 58 |
| Read p99 | none; 40; 44 | 48; 52; 52 |
| Page p99 | none; 67; 73 | 105; 105; 115 |
| Count p99 | none; 66; 75 | 100; 99; 104 |
| Visibility p99 | none; 364; 467 | 589; 573; 589 |

## Result

Both targets are missed, and the gains that were measured alone do not show at saturation.

- Better: at 9,000/s, the CPU by a fifth and the p99 of pages and counts by about 30%; in the last pair, the load's CPU by a fifth.
- Unchanged: the saturated throughput, and the CPU and p99 at 24,000/s.
- Worse: at saturation, the CPU by 4% and the p99 of pages by half ([one cause](query-cost.md#the-tail)). Visibility takes twice as long below saturation, as expected of longer epochs.

The write p99 at 9,000/s is about three times that of reads in both builds. We suspect log syncs on the disk that all 15 nodes share. No profile was taken,
so neither that nor the missing gain in CPU is explained. [write-tail.md](write-tail.md) traced the writes later.
