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

These unpaired runs were too noisy: huge pages [do help](#g1-again-with-huge-pages).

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

ZGC has the lower p99 at similar CPU. It was the default of 0.1.0 from 1 GiB of heap on; [tail-latency.md](tail-latency.md) has
the later measurements. Both collectors had occasional trials with a p99 of 35 ms or more (G1 at
13,000/s), so those stalls had another cause.

## G1 again, with huge pages

At 4f79e36, windows with a ZGC cycle had a p99 of 38 ms, and the others 13: a cycle takes half of a one-core node for 0.1 to 0.5 s.
ZGC's heap is also shared memory, which gets no huge pages under Linux's default settings.

**Method.** Each site of one 5 x 3 cluster got other options, so that five variants shared the host, the disk and the load. One core and 3 GiB
per node, TLS, 200,000 records, an otherwise idle machine with the proxy on other cores, and code from before the epoch grants. Each table is one run,
from cold JVMs. A slow site must still apply the others' writes, which exaggerates differences in a closed loop. All rows but the first
have less inlining, and ZGC has no proactive cycles in them.

| Site | Operations/s, closed loop: 0 to 15 s; to 35 s; to 60 s | p99 of writes, reads and pages at 1,200/s per core, ms | At 2,000/s | Compiler, s |
| --- | --- | --- | --- | --- |
| The options of 0.1.0 | 2,416; 5,240; 8,103 | 21.1, 14.6, 25.5 | 26.8, 17.5, 31.4 | 47 |
| ZGC, with huge pages by `MADV_COLLAPSE` | 4,444; 9,626; 10,887 | 14.8, 8.3, 14.5 | 17.8, 13.4, 21.4 | 23 |
| And scheduler slices of 0.1 ms for the log's thread, 0.5 ms for the shard | 4,566; 10,039; 10,418 | 14.4, 8.4, 13.9 | 17.8, 11.6, 20.6 | 23 |
| And ZGC's workers at nice 6 | 4,276; 9,252; 10,674 | 13.9, 7.6, 12.4 | 16.0, 11.1, 17.2 | 23 |
| **G1**: huge pages, one thread, 160 MiB young, promotion at age 1 | 5,619; 9,995; 11,484 | 12.6, 6.8, 11.3 | 18.2, 13.4, 19.2 | 23 |

| ZGC with short slices | Operations/s, 35 to 90 s | p99 at 1,600/s per core, ms |
| --- | --- | --- |
| No huge pages | 11,350 | 16.9, 10.5, 19.3 |
| Huge pages for the heap | 13,160 | 15.6, 10.2, 16.5 |
| And for compiled code | 12,410 | 16.3, 10.6, 20.4 |
| And for all native memory | 13,380 | 17.4, 11.8, 20.0 |
| For the heap; the shard at nice -6, the log's thread at -12 | 13,360 | 12.2, 8.0, 13.1 |

G1 was chosen. It matches the best ZGC, needs neither system calls nor privileges, and serves every heap size. Its pauses
were 4.8 ms in the median, 6 ms at p90 and at most 22 ms. Its earlier 13 to 20 ms were with two collector threads on one core, and
up to 15 copies of each log entry. Negative nice values need a privilege. Nodes with spare cores, where ZGC may win, were not compared.

These ran side by side on a busy machine, once each:

| Option | Measurement | Kept |
| --- | --- | --- |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | `ReplicaBenchmark`: other threads 41 to 29 µs per loaded record; the warm shard 16.8 to 16.9 µs | Yes |
| 60 and 500 | 24 µs, but 18.8 when warm | No |
| No loop optimizations; inlining depth 6; no uncommon traps | 28 or 29 µs; warm 17.0, 17.1, 18.3 | No |
| At least 15% young instead of 5% | Three nodes of 1 GiB, µs per loaded record, edit and hot-record edit: 419, 94, 89 to 399, 89, 79. The options of 0.1.0: 671, 109, 101. | Yes |
| Regions of 2 MiB instead of 1 | 256 MiB of heap and records of 600 KB: 17 full collections instead of 115. In a large heap it keeps slabs from being copied. | Yes |

A pause is mostly a fixed cost: 4.2 ms with 48 MiB of young space. Three changes follow from reasoning and were not measured: G1's marking
runs at nice 10; the compilers join it after 40 s of work instead of 60, since they have half as much; and the heap is touched in advance only
with `-Xms`, because G1 grows it during a pause.

Marking starts at a [fixed occupancy](caches-and-followers.md#marking). A heap of 6 GiB or more has [two more options](full-size-node.md#pauses).

### After a bulk load

In a profile of a cold node's load, the compilers took 27% of the CPU and ZGC 20%, with cycles back to back. The mix then runs other code,
which must be compiled too. By the first table, a site with the old options serves 2,400 operations/s in the next 15 s, so
4,000/s overload it; it now serves 5,600. That explains a high p99 on cold nodes. A second load into warm nodes was not measured again.
