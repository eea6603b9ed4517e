# Trimming a flat profile

## Problem

The [reference run](reference-runs.md) cost 217 µs per operation, although fa9fb8b8 had cost 200 and every later change had measured a gain. The target is 100 µs, with 15 KB allocated.
**Both targets are missed.** This entry traces the regression, and lists what was trimmed and what was left unbuilt.

## The regression was the compiler

Both commits ran the reference run's saturation for 30 s with the profiler, twice each, alternately, on 32 idle cores. The host disturbed the first pair.

| µs per operation | fa9fb8b8 | b2c46e8e |
| --- | --- | --- |
| **Compiler** | **13.5, 11.0** | **32.7, 26.5** |
| Applying and staging | 81, 78 | 62, 55 |
| Rendering and contexts | 14.7, 14.0 | 13.5, 11.7 |
| Queries | 12.9, 11.9 | 16.2, 13.5 |
| Routing and barriers | 9.8, 9.8 | 14.6, 12.0 |
| Client codec, gateway and audit | 10.8, 10.4 | 11.4, 9.9 |
| Checkpoints and compaction | 21.7, 13.2 | 6.5, 5.9 |
| Sockets, TLS and the log | 51, 46 | 42, 37 |
| **Measured total** | **259, 237** | **232, 201** |

So the merge slices, the row loader and the key filter, which we had suspected, were not the cause. Queries and routing did grow, by about 5 µs together.

A node's compilation log showed why. The bulk load compiles about 2,300 methods. Then the compilers are idle while the sites converge, and so [yield](fixed-costs-and-tail.md#compilers-yield-once-their-backlog-has-ended).
The workload's first seconds discard about 230 methods at uncommon traps, and need 1,000 more compilations. At nice 10 those lasted through the measured phase. There is no deoptimization loop:
that phase had at most 20 traps in 15 s. The same would happen to a server whose load changes at its peak.

`BackgroundThreads` now restores the compilers' priority when they are runnable for a whole scan period. That needs root or `RLIMIT_NICE`, which `ops/curie.service` grants. Without it, they stay lowered.
Without the profiler, the compilers then took 8% to 11% of the CPU in the measured phase, instead of 13% to 17%. In a profile, only 3% of the shards' time was in code that C2 had not compiled. What remains is a long tail of about 12 methods a second.

**The profiler overstates the total.** Sampling allocations appears to switch off the intrinsic of `Unsafe.allocateInstance`, through which each capturing lambda is allocated. Its slow path and the sampler took 4.5 µs.

### Compiler options that gained nothing

Each site of one cluster had its own options, so all met the same machine and load. Cells are tenths of a CPU second per site in 10 s at 50,000 operations/s: shards; compilers. It is one run.

| Options | |
| --- | --- |
| The defaults of `bin/curie` | 215; 14 |
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 229; 8 |
| And less inlining (70, 700, depth 10) | 232; 7 |
| No traps, and C2's thresholds at 40% | 228; 9 |
| `prefetchw` for allocations | 216; 18 |

On four shared cores, the JVM's default inlining kept the compilers five times as busy after two minutes, and fourfold thresholds only postponed their work. The AOT cache was not tried.

## Changes

No method takes more than 3% of a node, and a warm loop runs the same code two to three times as fast. So each change removes objects, passes over the data, or dependent cache misses.
None changes a stored format or a token. The first five rows compare the profiles above with one more run, whose allocation was counted at 50,000 operations/s.

| Change | Its own effect |
| --- | --- |
| A whole read visits registers, sets and plain counters in place (`FieldVisitor`), also in conflicts. The token reuses a slot table, and has its own SipHash and hash4j's FarmHash. | Rendering and signing fell from 12.3 to 8.6 µs, on a host where unchanged stages were slower. They allocate 3.8 KB instead of 6.4. |
| A change of an index compares terms, and builds only the postings that differ. | Terms allocate 2.4 KB instead of 3.1. No time gain was measurable. |
| A merge renumbers an entry's stamp in place, and copies runs of entries with their headers. | None measurable |
| A page keeps its rows, hashes a key only on demand, and preloads blocks only for several ranges. | Queries allocate 3.8 KB instead of 4.5. |
| Short strings are written without a copy, and checked without two. A `where` is decoded into one map. | The client codec allocates 0.7 KB instead of 1.1. |
| `SortedKeys` finds a leaf, or a block of the write buffer, by abbreviations of 24 bytes after a group's prefix. | The two searches had taken 4.3 µs. In a loop with 64 KB of other work between searches, one took 173, 239 and 626 ns among 300, 3,000 and 40,000 leaves, against 196, 368 and 1,136. |
| A leaf keeps its counts by prefix with its changes. A block's reader repeats no comparison that a shared prefix decides. An ordered page inserts its hits. | See the patterns below. |
| A multi-get borrows its records, and stamps them with their entries' ids instead of a digest of all values. | Those digests had been 14 of 340 µs. |
| A large record searches its segments from the last position, and parses each once per merge. | Not measured. The searches and the second parse had been 9 of 93 µs of a large set's edit. |

Guava's streaming SipHash took 0.60 µs per operation and the new one 0.27, in two profiles on four shared cores. A test compares both hashes with Guava's, because tokens and logged contexts depend on them.

**A failed first version** of `SortedKeys` had abbreviations of eight bytes. Terms such as `disease-12` share those, so most comparisons read a key, and a profile showed the search at twice its former cost.
The patterns below ran with that version.

## Result

The reference run's saturation, on 32 idle cores and without the profiler. The baseline is 20090ca4 without the compilers' change, and the other has only this entry's changes besides. Each ran twice, alternately.

| | Before | After |
| --- | --- | --- |
| Server CPU µs per operation | 234; 213 | 178; 203 |
| Operations/s | 63,265; 70,352 | 79,646; 70,621 |
| KB allocated per operation | 43.4; 43.0 | 35.6; 37.1 |

No request failed and no answer was wrong. The mean fell to 0.85, but the two pairs gave 0.76 and 0.95, so that figure is rough. The compilers explain about half of it.

## Other workloads

Release 0.2.0 and this version ran once each, with the reference run's cluster on 32 idle cores. `patterns` had 100,000 records and 50 s of warm-up. The other two workloads followed on the same nodes with 10 s.
Phases lasted 8 s. This version had other changes too, but not the last row above. The target is 0.7.

| Phase | µs in 0.2.0; now | Ratio | Phase | µs in 0.2.0; now | Ratio |
| --- | --- | --- | --- | --- | --- |
| Mix | 280; 195 | 0.70 | Ordered pages | 154; 123 | **0.80** |
| At half the rate | 510; 352 | 0.69 | Grouped counts | 144; 82 | 0.57 |
| Uniform keys | 246; 152 | 0.62 | Index build | 590; 306 | 0.52 |
| Write bursts | 1,038; 507 | 0.49 | Spread edits | 293; 244 | **0.83** |
| Multi-gets | 536; 581 | **1.08** | Hot record | 325; 198 | 0.61 |
| Scan | 93; 63 | 0.68 | Small set | 121; 81 | 0.67 |
| Range pages | 81; 73 | **0.90** | Large set | 178; 168 | **0.94** |

Uniform keys cost 0.78 of the mix, since they have fewer conflicts. The mix over HTTP cost 320 µs after 35 s of warm-up, which is **1.64** times, against a target of 1.5.
In a profile of one site, HTTP added about 25 µs for a system call and a TLS record per request, and 22 µs for HTTP and JSON.

The multi-gets are not explained. They also fell from 16,800 to 11,700 a second while half of the servers' cores were idle. The preceding bursts wrote twice as much in this version,
so its hot records probably had more conflicts, and the generator may have been the limit.

## What was not built

| Step | Estimated µs | Why not |
| --- | --- | --- |
| Cells, or the off-heap store | Up to 10 | See [the estimate](cold-apply-path.md#why-no-cells). |
| The leader logs the delta | 5 | It needs an overlay of uncommitted records, now also for atomic batches and the record history. |
| An overflow posting for records with many conflicts | Under 7 | An overflowing record lists its values for the term history, which costs about as much. It needs a migration. |
| A token with one fingerprint per register | 1 | A form needs the second one to tell the type that its read displayed. AES-GCM's nonces would run out at 600,000 reads a second. |
| Sorting the write buffer only at a checkpoint | 1 | A scan would sort the whole buffer on the shard's thread. `SortedKeys` addresses the same searches. |
| A multi-get without its second round, if all its records precede the epoch known at its start | A third of a multi-get | Its values would be causally consistent, but no longer of one instant. Each partition must keep its sequences at recent epochs. |
| The origin ships a write's effects on flags and postings, for a replica that has no concurrent change of the key | Up to 20, and a disk read per remote edit | A new stream format. Hot keys are mostly concurrent. This is the only step that we know of which removes the merge itself. |

A large update still [delays its partition's writes](bugs/large-update-stalls-shard.md).

## Tests

`FieldVisitorTest` compares whole reads with decoded entries. `SortedKeysTest` compares searches with a binary search. `BackgroundThreadsTest` has the backlog's thresholds.
