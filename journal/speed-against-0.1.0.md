# Speed against 0.1.0

## Problem

The [epoch grants](epoch-grants.md), the [collector](heap-and-collector.md), the [scheduler](work-scheduler.md) and [cheaper applying](apply-cost.md) were each measured alone.
Together they were to give 4x the rate of 0.1.0 within a p99 of 10 ms, at 0.45x its CPU per operation. Hosts differ by 2x and short trials miss checkpoints, so
that needs both builds on one host, with long phases. The [second comparison](#second-comparison) has the current figures: 1.8x and 0.88x.

## First comparison

### Method

4f79e36 (0.1.0) and a6b06cb ran alternately on one machine, each with its own load generator and default collector (ZGC; G1), in the
[documented shape](figures-before-0.3.0.md#throughput-and-latency). a6b06cb predates the young generation's minimum of 15% (ad12f6c).

4f79e36 has no `--extra-rates`, so both builds got these lines after `Steps.runWarmup` in `RegistryWorkload`, and ran with `--warmup 50 --duration 10`.
The first phase drains the warm-up's backlog, and the closed loop comes last, when the JVMs are warm. Each run was stopped before its final comparison of sites.

```java
Steps.runTimedPhase(run, "settle", source, Pacing.createOpenLoop(9000.0), 3);
for (int rate : new int[] {9000, 24000}) {
  Steps.runTimedPhase(run, "open-" + rate, source, Pacing.createOpenLoop((double) rate), 60);
}
```

### Runs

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

### Result

Both targets are missed, and the gains that were measured alone do not show at saturation.

- Better: at 9,000/s, the CPU by a fifth and the p99 of pages and counts by about 30%; in the last pair, the load's CPU by a fifth.
- Unchanged: the saturated throughput, and the CPU and p99 at 24,000/s.
- Worse: at saturation, the CPU by 4% and the p99 of pages by half ([one cause](query-cost.md#the-tail)). Visibility takes twice as long below saturation, as expected of longer epochs.

The write p99 at 9,000/s is about three times that of reads in both builds. We suspect log syncs on the disk that all 15 nodes share. No profile was taken,
so neither that nor the missing gain in CPU is explained. [write-tail.md](write-tail.md) traced the writes later.

## Second comparison

29e91283 adds the changes for the [write tail](write-tail.md), the [caches](caches-and-followers.md) and [queries](query-cost.md), among others.
The method is the same, on a new machine, except for the rates. A search in phases of 60 s did not fit one run, so it spans a build's three runs:
each runs 9,000/s and then one more rate. That rate rises by 1.5x after a pass and falls by 1.5x after a miss, and is bisected from the first reversal on.
A phase passes if no request fails and writes, reads and pages have a p99 of at most 10 ms.

372 writes in the first load of 4f79e36 ended as `outcome_unknown`. No other request failed, and no checked answer was wrong. No run is omitted.

| Figure | 4f79e36 | 29e91283 | Ratio of medians |
| --- | --- | --- | --- |
| Virtual CPUs waiting for the host, s in total | 14; 4; 5 | 43; 7; 3 | |
| Load: records/s | 6,490; 7,191; 7,111 | 5,376; 8,206; 7,551 | 1.06 |
| CPU per record, µs | 2,052; 1,848; 1,761 | 2,321; 1,545; 1,621 | 0.88 |
| Warm-up: operations/s | 40,048; 49,417; 44,267 | 56,514; 55,128; 55,304 | 1.25 |
| **9,000/s**: CPU per operation, µs | 1,200; 1,063; 1,061 | 832; 797; 841 | 0.78 |
| Write p50, ms | 2.4; 2.0; 2.0 | 1.4; 1.4; 1.4 | 0.70 |
| Write p99 | 14.0; 14.1; 14.6 | 8.4; 6.7; 7.7 | 0.55 |
| Write p99 in the worst 10 s | 18.6; 22.0; 18.0 | 18.3; 9.3; 11.2 | 0.60 |
| Read p99 | 6.9; 5.9; 5.5 | 4.7; 4.2; 4.4 | 0.75 |
| Page p99 | 12.3; 10.7; 10.6 | 6.9; 6.2; 6.4 | 0.60 |
| Count p99 | 12.9; 11.2; 10.6 | 6.8; 6.0; 6.2 | 0.55 |
| Visibility p99 | 121; 119; 116 | 254; 250; 252 | 2.12 |
| **Closed loop of 1,000, 10 s**: operations/s | 62,732; 64,541; 69,667 | 72,751; 73,298; 76,299 | 1.14 |
| CPU per operation, µs | 222; 215; 201 | 196; 190; 187 | 0.88 |
| Write p99, ms | 57; 61; 53 | 59; 48; 49 | 0.86 |
| Read p99 | 43; 46; 38 | 51; 43; 44 | 1.02 |
| Page p99 | 73; 74; 65 | 83; 72; 74 | 1.01 |
| Count p99 | 74; 75; 63 | 80; 70; 71 | 0.96 |
| Visibility p99 | 440; 450; 425 | 501; 455; 470 | 1.07 |

| Build | Run | Second rate | CPU per operation, µs | p99 of writes, reads, pages, counts, ms | Write p99 per 10 s | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| 4f79e36 | 1 | 6,000 | 1,198 | 10.5, 3.8, 7.6, 7.8 | 6.5 to 14.9 | No |
| 4f79e36 | 2 | 4,000 | 1,497 | 6.7, 2.9, 6.2, 5.9 | 4.6 to 12.5 | Yes |
| 4f79e36 | 3 | 4,900 | 1,216 | 7.2, 2.9, 5.7, 6.2 | 4.9 to 15.7 | Yes |
| 29e91283 | 1 | 13,500 | 676 | 11.5, 6.8, 9.6, 9.3 | 8.9 to 17.0 | No |
| 29e91283 | 2 | 11,000 | 724 | 10.7, 4.7, 6.7, 6.5 | 7.3 to 15.6 | No |
| 29e91283 | 3 | 9,900 | 693 | 10.9, 3.9, 5.5, 5.2 | 5.2 to 14.5 | No |

Both targets are still missed.

- The highest passing rates are 9,000 and 4,900/s, or 1.8x. With the lowest misses, the ratio lies between 1.5x and 2.0x. Each miss is one phase,
  and the write p99 hardly changes from 9,900 to 13,500/s, so a repeated search could end elsewhere.
- Only writes miss the limit in the second phases, and only in some windows. Those phases also start a minute later than the ones at 9,000/s,
  so the timing of [checkpoints and compactions](write-tail.md) may matter as much as the rate. They were not traced.
- At saturation the CPU is 0.88x, and 0.93x in the last pair. The ranges do not overlap, but 4f79e36 took 197 µs on the first comparison's machine.
- The p99 of pages at saturation is back at that of 0.1.0.

## Bulk load

One site of 3 virtual machines with 8 shared cores each, and a fourth for the client: 6 shards, 48 partitions, TLS, 8 GiB of heap and 256 MiB of cache.
The builds ran alternately, each time on a new cluster with cold JVMs. The figures are those of the `load` phase, in which no write failed.

```sh
bin/curie bench -d site --workload registry --records 1000000 --clients-per-site 4 --seed 7
```

| Figure | 4f79e36 | 6e1bcae7 | Target |
| --- | --- | --- | --- |
| Records/s | 24,655; 24,673 | 17,877; 25,150 | 65,000 |
| CPU per record, µs | 440; 428 | 513; 408 | |

There is no gain, and the slow first run of 6e1bcae7 is unexplained. The servers used 9 to 11 of their 24 cores, without the network's tunnels.

## Not measured

Runs with data at 4x the memory, of the `patterns`, `hot-record` and HTTP workloads, and against Cassandra were started, but their machines
were removed before the results had been copied. The only reading is from the first: 6e1bcae7 loaded the first 4.7 of 10 million records
into [3 nodes with 4 GiB](figures-0.1.0.md#data-beyond-the-memory) at 13,349/s, with no failure.
