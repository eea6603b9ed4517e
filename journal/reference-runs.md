# Reference runs toward 0.3.0

Release 0.2.0 (32b119a3) takes about 270 µs of server CPU per operation. The targets are 100 µs, and a p99 of 10 ms at 45,000 operations/s.
This entry has each comparison with that release by the [reference run](../docs/benchmarks.md#the-reference-run), on an otherwise idle virtual
machine with 32 AMD EPYC cores. The versions ran alternately, and each cell lists three runs in order. The p99 is the worst of writes, reads and pages.

## The correctness fixes alone

A [tombstone for every delete](tombstones.md), the [catalog epoch](catalog-epoch.md) and a `set` that always writes could each have slowed the workload,
as the [fixes of 0.2.0](cost-of-fixes.md) did. So they were measured before any change for speed, with `SPLIT_SECONDS=10`.

| | 32b119a3 | 53a8c2db |
| --- | --- | --- |
| Operations/s at saturation | 51,920; 56,873; 53,204 | 48,544; 54,801; 53,684 |
| Server CPU µs per operation | 270; 250; 268 | 291; 258; 264 |
| p99 at 9,000/s, ms | 12; 12; 12 | 17; 13; 10 |
| At 25,000/s | 34; 44; 34 | 41; 34; 28 |
| At 45,000/s | 647; 161; 130 | 135; 77; 81 |
| Convergence after the split, at half load, s | 16.1; 17.7; 18.8 | 15.1; 16.3; 15.5 |

No request failed and no answer was wrong. The medians of the CPU are equal, but the runs spread by 8% to 13%, so this cannot exclude a cost of 3%.
For the tombstones, that limit rests on the [counted store writes and allocation](tombstones.md).

## The first changes for speed

Commit fa9fb8b8 has the [term log](term-history-log.md), [slot tables](slot-tables.md), [read rounds per peer shard](read-barriers.md),
[cheaper contexts](read-costs.md) and [deferred joins](deferred-joins.md). It lacks the [row loader](reads-from-disk.md) and the [key filter](key-filter.md).
Those entries have each change's own figures.

| | 32b119a3 | fa9fb8b8 |
| --- | --- | --- |
| Operations/s at saturation | 48,775; 54,471; 52,907 | 72,313; 70,581; 66,637 |
| Server CPU µs per operation | 290; 261; 269 | 196; 200; 215 |
| The same at 45,000/s | 288; 309; 314 | 303; 301; 304 |
| p99 at 9,000/s, ms | 17; 13; 11 | 13; 9.6; 15 |
| At 25,000/s | 38; 33; 35 | 20; 18; 22 |
| At 45,000/s | 1,236; 65; 82 | 44; 47; 47 |

No request failed and no answer was wrong. The host disturbed the first run of 32b119a3. The first run of fa9fb8b8 also had a split of 10 s
at 36,000 operations/s, and converged in 22.6 s with a p99 of 724 ms.

The CPU at saturation fell to 0.74x, but at 45,000/s it hardly moved: the servers still keep 13.6 of their 15 cores busy at two thirds of their
capacity. Smaller batches probably absorb the gain, so the next profile should be taken at that rate, and look for the cost of each iteration, message and sync.

## Streams per pair of shards, value files and the tail

| | 32b119a3 | f551215d |
| --- | --- | --- |
| Operations/s at saturation | 51,315; 52,916; 58,122 | 70,829; 66,802; 68,644 |
| Server CPU µs per operation | 280; 268; 243 | 211; 223; 217 |
| The same at 9,000/s | 880; 931; 797 | 1,059; 1,089; 1,087 |
| The same at 45,000/s | 294; 312; 312 | 301; 300; 302 |
| p99 at 9,000/s, ms | 14; 14; 10 | 9.1; 9.9; 10.7 |
| At 25,000/s | 40; 34; 35 | 16; 15; 16 |
| At 45,000/s | 848; 104; 88 | 22; 21; 23 |

No request failed and no answer was wrong. The first run of f551215d also had a split of 10 s at 35,000 operations/s, and converged in 12.6 s with a p99 of 164 ms.

The p99 at 45,000/s is half that of fa9fb8b8. But the CPU at saturation is 0.81x that of 0.2.0, where fa9fb8b8 had 0.74x, and at 9,000/s it is higher than in 0.2.0.
At saturation the cause was [the compilers' priority](flat-profile.md#the-regression-was-the-compiler).

## Reads in place, and the compilers' priority

The cause was none of those candidates, but [starved compilers](flat-profile.md). Commit 1820f7f6 also has atomic batches, history and snapshots, all unused, and the changes for [fewer frames](frames-per-operation.md).

| | 32b119a3 | 1820f7f6 |
| --- | --- | --- |
| Operations/s at saturation | 54,326; 55,626; 54,537 | 80,616; 81,235; 79,221 |
| Server CPU µs per operation | 263; 256; 261 | 178; 177; 181 |
| The same at 9,000/s | 870; 786; 860 | 744; 748; 780 |
| The same at 45,000/s | 308; 313; 312 | 300; 301; 300 |
| p99 at 9,000/s, ms | 13; 12; 14 | 9.2; 8.5; 8.7 |
| At 25,000/s | 30; 35; 32 | 12; 11; 9.7 |
| At 45,000/s | 262; 89; 97 | 20; 23; 18 |

No request failed and no answer was wrong. The first run of 1820f7f6 also had a split of 10 s at 40,000 operations/s. It converged in 18.1 s with a **p99 of 1.4 s**,
where f551215d had taken 12.6 s with 164 ms at 35,000/s. Each is one run. We suspected the catch-up's larger share, but it was [the compilers' restored priority](heal-latency.md#the-compilers).

## Release 0.3.0

Commit a46b7376 has all of the release's changes for speed.

| | 32b119a3 | a46b7376 |
| --- | --- | --- |
| Operations/s at saturation | 50,418; 54,424; 53,410 | 81,713; 67,660; 76,506 |
| Server CPU µs per operation | 281; 261; 266 | 175; 212; 187 |
| The same at 9,000/s | 895; 839; 823 | 751; 870; 780 |
| The same at 25,000/s | 496; 492; 496 | 445; 476; 451 |
| The same at 45,000/s | 288; 315; 311 | 295; 307; 300 |
| p99 at 9,000/s, ms | 18; 13; 13 | 9.0; 13; 9.3 |
| At 25,000/s | 36; 35; 35 | 12; 17; 12 |
| At 45,000/s | 1,095; 87; 73 | 28; 26; 25 |
| At saturation | 131; 122; 131 | 47; 53; 44 |
| Remote visibility p99 at 45,000/s, ms | 729; 496; 487 | 330; 330; 326 |
| Time that the virtual CPUs waited for the host, s | 94; 8; 1 | 32; 48; 5 |

No request failed and no answer was wrong. **Both targets are missed.** The median CPU is 187 µs, which is 0.70x that of 0.2.0, and the p99 is within 10 ms only at 9,000/s, in two of three runs.
These runs show no gain over 1820f7f6, whose 177 to 181 µs lie at the low end of their range; the two were not run alternately. The [stage table](stage-table.md) shows where the time goes.

The first run of a46b7376 also had a split of 10 s at 40,800 operations/s. It converged in 15.7 s with no failed request, but with a **p99 of 1.48 s**, as 1820f7f6 did.
So the change to the compilers' priority during a heal, after which one other run had 0.7 s, did not help in this one.

## Release 0.3.1

This comparison with 0.3.0 shows what the bug fixes cost together, including the audit log's journal. It ran with `RATES=45000`, and without a split.

| | a94f4532 | 5a65bb79 |
| --- | --- | --- |
| Operations/s at saturation | 57,963; 78,841; 77,398 | 70,424; 76,222; 73,228 |
| Server CPU µs per operation | 222; 183; 186 | 205; 191; 198 |
| p99 at 45,000/s, ms | 32; 22; 20 | 32; 31; 29 |

No request failed, and no answer was wrong. By the medians, the saturated rate fell by 5%, and the p99 at 45,000/s rose from 22 to 31 ms.
The host withheld 926 s of CPU from the first run of a94f4532, and under 6 s from each other run. No fix was measured alone here.

## Release 0.4.0

First, a correction. When 0.3.0 and the final 0.3.1 ran alternately, they cost 180, 173 and 173 µs against 244, 228 and 225, which is far more than the section above shows. [The causes](regression-of-0.3.1.md) have an entry of their own.

Release 0.3.1 and the code of 6a165bc3 then ran alternately on 32 AMD EPYC cores, with `RATES=25000:10,45000` and `--counts`. The newer one started from its [AOT cache](aot-cache.md).

| | 0.3.1 | 6a165bc3 |
| --- | --- | --- |
| Operations/s at saturation | 61,116; 65,973; 65,874 | 62,644; 73,758; 75,097 |
| Server CPU µs per operation | 241; 222; 222 | 220; 188; 185 |
| KB allocated per operation | 44.1; 43.7; 44.2 | 38.5; 37.3; 37.8 |
| p99 at saturation, ms | 61; 57; 59 | 48; 41; 41 |
| At 45,000/s: µs | 312; 319; 317 | 283; 280; 281 |
| Its p99, ms | 183; 29; 40 | 24; 27; 23 |
| At 25,000/s: µs | 501; 503; 507 | 461; 449; 442 |
| Its p99, ms | 20; 18; 17 | 15; 14; 10 |
| Seconds for which the virtual CPUs waited for the host | 8; 10; 3 | 47; 4; 2 |

No request failed, and no answer was wrong. The median cost fell by 15%. Release 0.3.0 did not run on this machine, so **the regression is not shown to be gone entirely**, and the aim of 120 µs is missed.
The [stage table](stage-table.md#the-stages-in-040) shows what stands in the way.

A later series compared 01e5f7da, with `SPLIT_SECONDS=35 RATES=45000:10`. The split is that long because a shorter one now heals as a stream. Release 0.3.1 skipped its final scan.

| | 0.3.1 | 01e5f7da |
| --- | --- | --- |
| Operations/s at saturation | 61,203; 68,907; 73,195 | 78,161; 74,366; 74,190 |
| Server CPU µs per operation | 234; 211; 199 | 176; 186; 187 |
| p99 at 45,000/s, ms | 24; 31; 28 | 26; 25; 26 |
| p99 during the heal, ms | 205; 618; 369 | 122; 111; 141 |
| Seconds to converge | 38; 66; 51 | 31; 31; 31 |
| Seconds for which the virtual CPUs waited for the host | 10; 11; 1 | 2; 2; 3 |

No request failed, and no answer was wrong. Here the p99 at 45,000/s lies within the range of 0.3.1, so that gain is not established. The heal's phase ends at convergence, and can miss the [slowest seconds](heal-spike.md#what-remains) after the admission.

In one more run, each site had other JVM options. No variant gained more than the noise at saturation, so none was adopted.

| Options | Operations/s of the site in the first 20 s | µs at saturation | At 45,000/s | Mean pause, ms |
| --- | --- | --- | --- | --- |
| The defaults | 6,900 | 210 | 278 | 13 |
| `AOTCompileEagerly`, which is experimental | 7,500 | 215 | 276 | 11 |
| No loop unrolling, vectorization or strip mining | 6,400 | 211 | 277 | 11 |
| A young generation of 128 MiB, and promotion at the first pause | 5,500 | 230 | 278 | 6.5, and 3.6 times as many |
| Netty's pooled allocator, without its access checks | 6,200 | 214 | 273 | 11 |

## Against the first version

The [first version that ran end to end](baseline.md), 01f3781, and commit 1d2a07d3 ran alternately on the same type of machine, through a 2|3 split, its heal and the final comparison.
The cluster and the cores were those of the reference run, but each run was shortened to about 90 s:

```sh
curie bench --workload registry --clients-per-site 2 --records 30000 --warmup 25 --duration 6 --split 5
```

| | 01f3781 | 1d2a07d3 |
| --- | --- | --- |
| Operations/s at saturation | 20,139; 17,521; 26,559 | 42,046; 53,807; 51,733 |
| Server CPU µs per operation | 732; 850; 553 | 336; 264; 272 |
| p99 at saturation, ms | 225; 248; 173 | 100; 95; 92 |
| Operations/s in the split | 10,062; 8,677; 13,305 | 21,081; 26,733; 25,914 |
| p99 in the split, ms | 44; 82; 47 | 20; 20; 18 |
| Convergence, s | 1.7; 1.9; 2.6 | 2.2; 2.4; 2.1 |
| p99 in the heal, ms | 241; 260; 312 | 40; 85; 61 |

No request failed, no answer was wrong, and every final comparison passed. The ratio of the median throughputs is 2.6, but **neither version was warm**:
after 70 s of warm-up, 01f3781 [reached 36,700 operations/s](figures-0.1.0.md#against-the-baseline), which is about half of the figure of a46b7376 above.
Each version healed at half of its own throughput, so the newer one had more than twice as many changes. The search for the highest rate within the latency limits was not run.
