# A fair Cassandra baseline

A ratio against Cassandra means little unless Cassandra has its best schema, warm code and no deferred work. A first measurement, with
storage-attached indexes (SAI) and no counts, gave 2,400 to 2,520 µs per operation for the mix. The method and the chosen figures are in
[docs/comparison.md](../docs/comparison.md).

## What was tried

5 x 3 nodes on a 32-core virtual machine, with jemalloc. Server CPU µs per operation; single phases of 3 to 5 s unless marked as medians. No
phase had an error, a hint or a dropped message. The last column is the JIT compilers' share of the CPU, which is included.

| Layout | Cores per node | Records | Mix | Read | Postcode page | Patient page | Count | Write | JIT % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `counters`, median of 3 | 1 | 200,000 | 1,687 | 346 | 674 | 234 | 304 | 6,136 | 0 to 14 |
| `counters` | 2 | 40,000 | 2,774 | 556 | 883 | 388 | 429 | 7,161 | 2 to 12 |
| `tables` | 2 | 40,000 | 2,541 | 433 | 669 | 292 | 8,127 | 4,720 | 1 to 6 |
| `sai` | 1 | 20,000 | 6,753 | 601 | 7,737 | 1,247 | 107,735 | 3,298 | 2 to 26 |
| `unindexed`, median of 3 | 1 | 200,000 | | 349 | | | | 1,793 | 0 to 4 |
| `unindexed` | 1 | 40,000 | | 331 | | | | 1,875 | 0 |
| `unindexed` | 2 | 40,000 | | 390 | | | | 2,244 | 0 to 1 |
| `unindexed`, group commit of 2 ms and a row cache | 2 | 40,000 | | 526 | | | | 3,202 | 2 to 7 |
| The same | 1 | 40,000 | | 424 | | | | 2,651 | 8 to 13 |

- **Lookup tables with counters** are the default. `tables` was slightly cheaper in the mix at 40,000 records, but its counts scan, so they
  grow with the data. Extrapolated to 200,000 records they would add about 1,300 µs to the mix.
- **The cheap counts are wrong.** After the 200,000-record run they were off by 3,180 in total, because concurrent edits of a hot case read the
  same previous values. The comparison accepts that.
- **Wrong guess: one core per node inflates the cost.** With warm code, two cores cost 18 to 20% more CPU per operation than one.
- **Warm-up matters more than any setting.** In the first minutes the compilers took up to 41% of the CPU, and each new layout started them again.
  Nodes therefore warm up on all cores at low concurrency, and each phase reports the compilers' share.
- **Group commit and the row cache** showed no gain: a default cluster with similar JIT shares cost 491 and 3,174 µs on two cores. They stay off.
- **Materialized views** have no timed figure at this size: the run's time limit ended it after the warm-up. Loading cost 16,050 µs per record,
  against 12,315 for `sai`. Both were partly cold.
- The driver's check for schema agreement was not enough: a new table was once unknown to a node. The benchmark now compares all nodes'
  schema versions.

## YCSB

One run of 10 s each with 512 threads and 200,000 records, in a cluster that the registry workload had warmed up. The times include each client's
start, and compactions left by earlier workloads are charged to later ones, so the CPU figures are upper bounds.

| Workload | A | B | C | D | F |
| --- | --- | --- | --- | --- | --- |
| Operations/s | 6,775 | 10,006 | 15,066 | 10,306 | 4,346 |
| Server CPU µs per operation | 1,621 | 672 | 176 | 1,030 | 2,298 |

## Why Cassandra is not behind the `Driver` interface

The benchmark's oracle assumes Curie's merge rules and causal consistency, so it would reject legal Cassandra answers, and its visibility probes
would be charged to Cassandra. The Cassandra side shares the generator, the load loop and the measurements, and nothing else.
