# Keep long-lived data out of the collector's sight

## Problem

In the baseline, garbage collection took 45% of a node's CPU during a load and 22% in the steady mix,
with pauses of 25 to 69 ms. The write buffer was a `HashMap` plus a `TreeMap`, and the caches were
`LinkedHashMap`s. Each write therefore created about ten objects that lived for seconds, long enough to
be copied several times, and stored references to them in old objects, which G1 must track.

## Method

Two sites of three nodes on one virtual machine of 8 cores, 2 GiB of heap each, a closed loop of 2,000,
40 to 55 s of warm-up and 15 s of measurement. Writes were raised to 38% of the mix, which gives each
node the same ratio of applied writes to reads as five sites do. Each row is one run. Identical runs
differed by up to 12% on one machine and up to 50% between machines and times, because the hosts were
shared. So only large differences, and shares within one profile, mean anything.

A first attempt ran all 15 nodes on the 8 cores. It measured the compiler: each JVM needs about 35 s of
CPU to warm up, and after two minutes the compiler still had 36% to 56% of the samples.

## Slabs

Entries now live in 4 MiB byte arrays, addressed by integers. The write buffer has an open-addressing
hash table and a list of sorted blocks. The cache is a ring of slabs with a set-associative index. A
read copies the value out, and that copy dies young.

| 200,000 records | µs per operation | Collector's share | Load, records/s |
| --- | --- | --- | --- |
| Maps of objects | 354 | 22% | 3,689 |
| Slabs | 239 | 4% | 5,378 |

Set aside on paper:

- **Off-heap memory.** It gains nothing over large primitive arrays, which G1 neither traces nor copies,
  and snapshots would need reference counts to keep frozen buffers alive.
- **One structure as both buffer and cache**, keeping checkpointed buffers as generations of a cache. It
  saves one copy per write. But every snapshot and every idle checkpoint freezes a tiny generation, and a
  miss probes them all.

The price: a canceled entry and an outgrown version keep their bytes until the next checkpoint.

## Checkpoints

The checkpoint thread took 5% of the CPU, and 3 of those 5 points were page faults in a new
`WriteBatch`. The batch is now reused. Checkpoints start at a tenth of the heap, up to 192 MiB, instead
of at 32 MiB, and the caches grew from 25% to about 42% of the heap. These three were measured only
together, and with 100,000 records: 156 to 213 µs. The data then fits the cache, so that figure is not
comparable with the table above.

## JVM options

| Option, 100,000 records unless stated | µs per operation | Control on the same machine | Kept |
| --- | --- | --- | --- |
| Transparent huge pages, no heap shrinking | 234 | 200, 213 | No |
| Parallel collector | 195 | 190 | No; p99 was 301 ms against 172 |
| ZGC | 191 | 190 | See below |
| Compact object headers | 239 | 213 | No |
| Young generation of 24 MiB, to fit the processor's cache | 216 | 213 | No; collection rose from 6% to 14% |
| Less inlining, 200,000 records | 270 | 250, on another machine | No; it halves the warm-up (15 s of compilation against 29) |

Wrong guess: that huge pages would help, because a third of the profile is cache misses.

## ZGC

5 x 3 nodes on 15 cores of a quiet machine, 3 GiB of heap, 100,000 records. Open-loop trials of 6 s, one each; cells are the p99 of
writes, reads and pages in ms.

| Rate | G1, 10 ms pause goal | ZGC |
| --- | --- | --- |
| 8,000/s | 7.4, 5.1, 7.5 | 5.8, 4.5, 6.1 |
| 12,000/s | 9.2, 7.1, 9.7; repeated: 10.6, 7.1, 11.4 | 7.4, 5.5, 7.8 |
| 14,000/s | 13.5, 9.0, 16.4 | 7.0, 5.1, 7.4 |
| 14,500/s | Not run | 8.2, 5.9, 7.9; repeated: 8.8, 6.9, 9.0 |
| 15,000/s | Not run | 48, 19, 40 |
| 16,000/s, directly after the load | 68, 56, 101 | 96, 75, 119 |
| Closed loop | 275 to 279 µs per operation | 258 µs, 54,733/s |

With 1 GiB of heap and one core per node, a load of 300,000 records into one site cost 417 µs each under ZGC and 379 under G1. A million
records through a split and a heal did not exhaust that heap.

ZGC has the lower p99 at similar CPU. It is now the default from 1 GiB of heap on; [tail-latency.md](tail-latency.md) has
the later measurements. Both collectors had occasional trials with a p99 of 35 ms or more (G1 at
13,000/s), so those stalls had another cause.
