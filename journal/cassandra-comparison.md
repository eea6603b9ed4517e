# A fair Cassandra baseline

A ratio against Cassandra means little unless Cassandra has its best schema, warm code and no deferred work. A first measurement, with
storage-attached indexes (SAI) and no counts, gave 2,400 to 2,520 µs per operation for the mix. The method is in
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

## Variables and layouts

| Variable | Default | Meaning |
| --- | --- | --- |
| `SYSTEMS` | `cassandra curie` | `compare` also accepts [`postgresql`](postgresql-comparison.md), and also prints the earlier reports in the directory. |
| `SITE_COUNT`, `CPUS_PER_NODE` | 5, 1 | The load generator has the remaining cores if there are at least 8. |
| `CASSANDRA_BENCH_OPTIONS` | `--warmup 300` | Also `--layouts` (default `counters,unindexed`), `--phases` and `--rounds` |
| `CURIE_BENCH_OPTIONS`, `CURIE_DEV_OPTIONS` | See `peers/compare` and `peers/common.sh` | For `curie bench` and `curie dev up` |
| `COMMITLOG_SYNC`, `ROW_CACHE_SIZE`, `HEAP_SIZE`, `MEMTABLE_SIZE`, `DISK_ACCESS_MODE` | `batch`, `0MiB`, `3g`, `768MiB`, `mmap` | For `peers/cassandra/cluster.sh`, whose nodes listen on `127.77.x.x` without authentication |
| `RECORD_COUNT`, `THREAD_COUNT`, `WARMUP_SECONDS`, `DURATION_SECONDS` | 200,000, 512, 60, 30 | YCSB only |

- Cassandra reads and writes at `LOCAL_QUORUM`.
- Cassandra's load is not measured. It skips the commit log, and batches the lookup rows and counters.
- Cassandra warms up on all cores until its JIT compilations take under 2% of the CPU time, or for `--warmup` seconds. Then each node is pinned.
  Its timeouts are 60 s. A phase with an error, a hint or a dropped message is marked invalid.
- YCSB's clients use the first site only, and verify every value. The other sites replicate.

| Layout | Pages | Counts |
| --- | --- | --- |
| `counters` | Lookup tables that the client writes | Counters that the client writes |
| `tables` | The same | Scan of a lookup table's partition |
| `sai`, `views` | Storage-attached indexes or materialized views on composite columns | `count(*)` for each status |
| `unindexed` | None | None. This is a lower bound on the cost of a write. |

Concurrent edits leave the client-written counts wrong, which `count_error_sum` reports. `counters` cannot list cases by disease.

## Separate machines

`cluster.sh join` starts one node of a single data center. It opens CQL and JMX without authentication, so use a private network.
For data beyond the memory, also set the disk's `read_ahead_kb` to 4.

```sh
# On machine N of 3:
HEAP_SIZE=2g MEMTABLE_SIZE=384MiB DISK_ACCESS_MODE=mmap_index_only peers/cassandra/cluster.sh join /srv/cassandra N h1 h2 h3
# On the client, after `mvn -Ppeers -pl peers -am package`:
java -cp "peers/target/curie-peers.jar:$(<peers/target/classpath.txt)" io.curie.peers.cassandra.CassandraBench \
  --hosts h1,h2,h3 --json cassandra.json --layouts counters --phases mix --records 10000000 --warmup 60 --duration 1800
```

[figures-0.1.0.md](figures-0.1.0.md#data-beyond-the-memory) has the result.

## Cassandra's figures

32-core AMD EPYC virtual machine, 15 server cores, 200,000 cached records. Median and range of three rounds of 5 s in one cluster, without
errors, hints or dropped messages:

```sh
SYSTEMS=cassandra CASSANDRA_BENCH_OPTIONS="--warmup 40 --rounds 3" peers/compare /tmp/compare --duration 5
```

| Class | Layout | Server CPU µs per operation | Operations/s per core |
| --- | --- | --- | --- |
| Mix | `counters` | 1,687 (1,685 to 1,750) | 559 |
| Read | `counters` | 346 (340 to 357) | 2,817 |
| Postcode page | `counters` | 674 (436 to 674) | 1,453 |
| Patient page | `counters` | 234 (197 to 275) | 4,222 |
| Count | `counters` | 304 (289 to 348) | 3,244 |
| Write | `counters` | 6,136 (5,466 to 8,172) | 152 |
| Write | `sai`, one round on 20,000 records | 3,298 | 298 |
| Write | `unindexed` | 1,793 (1,633 to 1,920) | 532 |

The JIT compilers still used 7 to 14% of the CPU in the mix and the writes of `counters`, so a longer warm-up would lower those two figures.
[figures-0.1.0.md](figures-0.1.0.md#against-cassandra) has Curie's figures and the ratios.

## Against 0.3.0

The targets are 15 times Curie's CPU for the mix, and 8 times in each class. Cassandra and commit 8c93a953 ran on one otherwise idle virtual machine with 32 AMD EPYC cores,
with 200,000 records. Cassandra ran three rounds in one cluster, and then Curie ran in three new clusters, each with its own seed. No phase had an error, a wrong answer, a hint or a dropped message.

```sh
SYSTEMS=cassandra CASSANDRA_BENCH_OPTIONS="--warmup 120 --rounds 3 --layouts counters" peers/compare /tmp/compare --duration 5
SYSTEMS=curie peers/compare /tmp/compare --duration 5
```

| Class | Cassandra, µs | Curie, µs | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Mix | 1,953; 1,743; 1,661 | 189; 220; 182 | 9.2 | Missed |
| Read | 365; 460; 377 | 42; 77; 41 | 9.0 | Met |
| Postcode page | 457; 515; 499 | 95; 107; 84 | 5.3 | Missed |
| Patient page | 233; 230; 224 | 28; 36; 29 | 7.9 | Missed |
| Count | 277; 265; 249 | 36; 44; 35 | 7.5 | Missed |
| Write | 6,097; 6,923; 5,705 | 409; 382; 440 | 14.9 | Met |
| Operations/s of the mix | 7,362; 8,338; 8,675 | 72,213; 51,541; 75,877 | | |

- The virtual CPUs waited 541 s for the host in Curie's second run, under 5 s in its others, and 275 s in Cassandra's.
- **Cassandra was still compiling.** The elapsed time of its compilations, which bounds their CPU time, was 81% to 137% of the CPU time in the mix, and its cost fell with each round.
  Against its best round the ratio is 8.8, and a longer warm-up would probably lower it further.
- Against Cassandra's earlier figure for a write without any index, 1,793 µs, the ratio for writes is 4.4.
- **The mix would have to cost 116 µs.** Curie's classes, weighted by their shares, add up to 119 µs, of which the writes are 82. The mix costs 70 µs more than that sum.
- In [one site](postgresql-comparison.md#against-030), a postcode page costs 56 µs, a patient page 14 and a count 18, all within the target. The same classes cost 1.7 to 2 times as much in five sites,
  although they send nothing between sites. These phases were not profiled, so the cause of that is not known.
