# Figures of 0.1.0

All measurements of release 0.1.0 (commit 4f79e36). "Current" and "today" below mean that release;
[docs/performance.md](../docs/performance.md) has the newer figures.

## Throughput and latency

A virtual machine with 32 AMD EPYC cores and 128 GB, on a shared host, runs 5 sites of 3 nodes on one disk. Each node is pinned to one core,
the link proxy shares those 15, and the load generator has the other 17. The round trip between sites is 80 ms; TLS, the audit log and fsync
are on. The data is cached: 100,000 records unless stated, **not the 2 million that the targets assume**, whose 15 replicas barely fit this disk.
Timed phases last 5 to 30 s, which is too short to show a steady state of compaction. A figure is from one run unless several are given. No
answer was wrong, and every run but the one with a million records finished its comparison of all sites.

```sh
taskset -c 0-14 bin/curie dev up -d /tmp/curie --tls --heap-mib 3072 --cache-mib 1024 --jvm-option=-Xms3g
taskset -c 15-31 bin/curie bench -d /tmp/curie --workload registry --records 100000 --split 0 \
  --clients-per-site 2 --seed 7 --warmup 70 --duration 10    # or --find-rate --rate 48000 --warmup 90
```

| Figure | Target | Measured | Met |
| --- | --- | --- | --- |
| Highest rate with p99 at most 10 ms | 20,000/s per core | [13,125/s, or 875 per core](#the-rate-search) | No |
| The same with a million records | 20,000/s per core | 5,750/s, or 383 per core | No |
| Server CPU per operation | 50 µs | [177 to 195 µs](#against-the-baseline) at saturation; 679 µs at 13,125/s | No |
| CPU against Cassandra, each class and the mix | 10x lower | [8.3x for the mix; 3.7x to 14.3x](#against-cassandra) | Only writes |
| 30 minutes with data at 4x the memory | 8,000/s per core, 5x Cassandra | [1,982/s per core in a closed loop, 2.9x](#data-beyond-the-memory) | No |
| The mix over HTTP, 50,000 records | Half of the Java client's rate | 36,391/s at 401 µs; 0.47x to 0.53x of the four Java runs below | Borderline |
| Latency at half load (6,562/s), 50,000 records | p99 5 ms, p99.9 20 ms | p99: writes 7.7, reads 4.7, pages 7.6, counts 8.0 ms; p99.9 at most 16.4 ms | Only reads, and p99.9 |
| Remote visibility p99 in that run | 150 ms | 107 ms | Yes |
| Half of all writes on one record, 50,000 records | 20,000 updates/s | 42,141/s in total at 302 µs, against 39,710/s at 324 µs when spread | Yes |
| A set of 100,000 elements | 20,000 updates/s, at a small set's cost | 66,806/s at 142 µs, against 83,403/s at 113 µs with 10 elements | In part: the cost is 1.25x |
| Bulk load into a 3-node site, from a cold start | 50,000 records/s | [About 32,500/s on 3 machines of 8 cores](#other-access-patterns) | No |
| Idle node | 2% of a core | 4.0 to 7.7%, two minutes after the start of `curie dev up --tls`, beside a test run. An earlier build under G1 took 1.8% after a load. | No |

[roofline.md](roofline.md) says where the time goes, and [tail-latency.md](tail-latency.md) what delays requests.

### The rate search

Trials of 10 s; cells are the p99 of writes, reads and pages in ms. The p99 is near the limit at every rate, so noise decides the result:
18,000/s missed by 0.3 ms, and 13,500/s by more. An earlier build passed at 14,500/s on another host.

| Operations/s | 100,000 records | Operations/s | A million records |
| --- | --- | --- | --- |
| 12,000 | 9.1, 5.7, 9.0 | 4,000 | 9.0, 4.2, 7.6 |
| 13,125, twice | 8.5, 5.6, 8.7; 8.5, 5.6, 9.4 | 5,750, twice | 8.2, 4.5, 8.2; 8.1, 4.8, 8.3 |
| 13,500 | 13.6, 6.7, 12.4 | 6,000 | 10.6, 5.3, 9.1 |
| 15,000 | 15.1, 6.4, 12.2 | 8,000 | 9.7, 6.5, 10.1 |
| 18,000 | 10.3, 6.1, 9.8 | 16,000 | 18.6, 12.3, 26.7 |
| 24,000 | 17.8, 11.1, 21.0 | | |

The trials had no errors. The warm-ups, at 48,000/s and 32,000/s on cold JVMs, had about 5% `overloaded`. With a million records, 127 writes of
the load and 45 of the warm-up ended as `outcome_unknown`, the first with "no reachable majority" although no node was stopped.

### Against the baseline

The commands above, alternately on commit 01f3781, which does not pin its nodes, and on the current code. Cells list the three runs in order.

| Closed loop of 1,000 | 01f3781 | Current | Ratio of medians |
| --- | --- | --- | --- |
| Operations/s | 32,839; 36,747; 37,613 | 71,278; 73,282; 77,254 | 1.99 |
| Server CPU µs per operation | 413; 374; 367 | 195; 184; 177 | 0.49 |
| Write p99, ms | 84; 80; 83 | 59; 59; 60 | 0.72 |
| Page p99, ms | 124; 114; 115 | 66; 68; 68 | 0.59 |
| Remote visibility p99, ms | 581; 564; 528 | 398; 412; 469 | 0.73 |

### Against Cassandra

Server CPU per operation in a closed loop with 200,000 records. Curie ran `--workload classes --warmup 60 --duration 5 --clients-per-site 3`. Cassandra ran
separately, on the same type of machine and as many cores; [cassandra-comparison.md](cassandra-comparison.md#cassandras-figures) has its figures, and
[comparison.md](../docs/comparison.md) what it does not do.

| Class | Curie, µs | Operations/s | Cassandra's CPU over Curie's |
| --- | --- | --- | --- |
| Mix | 203 | 68,887 | 8.3x |
| Read | 46 | 166,738 | 7.5x |
| Postcode page | 98 | 119,421 | 6.9x; 4.4x against its best round |
| Patient page | 32 | 397,232 | 7.4x |
| Count | 83 | 128,338 | 3.7x |
| Write | 429 | 30,620 | 14.3x; 7.7x against SAI, 4.2x against no index |

### On a shared machine

These two ran once, on an earlier build and beside other work (load average 9 to 37). YCSB used `SYSTEMS=curie DURATION_SECONDS=10 WARMUP_SECONDS=30 peers/ycsb`
and had no failures. [Cassandra's figures](cassandra-comparison.md#ycsb) are upper bounds, so the ratios are too.

| YCSB workload | A | B | C | D | F |
| --- | --- | --- | --- | --- | --- |
| Operations/s | 40,561 | 91,513 | 113,017 | 57,067 | 36,253 |
| Server CPU µs per operation | 176 | 67 | 56 | 117 | 195 |
| Cassandra's CPU over Curie's | 9.2x | 10.0x | 3.1x | 8.8x | 11.8x |

The registry workload with 1 million records, TLS, ZGC and 1 GiB of heap, unpinned, ended with equal sites and no wrong result:

| Phase | Result |
| --- | --- |
| Steady, closed loop | 44,190/s at 397 µs; p99 53 to 83 ms |
| Split of 20 s, at 22,000/s | No errors; p99 32 to 228 ms |
| Heal under that load | Converged in 30 s; p99 295 to 533 ms; visibility p99 14.9 s; **4,816 requests failed** (0.7%; their codes were not recorded) |

## Data beyond the memory

One site of 3 virtual machines with 4 AMD EPYC cores each holds 10 million records. A control group limits each node to 4 GiB, page cache
included, of which 2 GiB is heap. The records are 4.8 times that, and their files 4.0 times in Curie and 3.6 times in Cassandra. A disk read takes
0.1 ms. Each system had its own machines, whose speeds can differ by a factor of 2, and the network's tunnels use about a sixth of their cores.
Curie had 3 shards, 48 partitions and TLS; [cassandra-comparison.md](cassandra-comparison.md#separate-machines) has Cassandra's commands. Each ran once.

```sh
CURIE_JAVA_OPTIONS=-Xmx19g bin/curie bench -d site --workload patterns --records 10000000 --clients-per-site 3 --warmup 30 --duration 1800
```

| The registry mix, 30 minutes, closed loop of 1,000 | Curie | Cassandra | Target | Met |
| --- | --- | --- | --- | --- |
| Operations/s per core | 1,982 | 684 | 8,000, and 5x | No: 2.9x |
| Operations/s: first 5 minutes; last 5; worst minute | 24,000; 24,600; 21,000 | 8,300; 8,900; 7,300 | No decline | Yes |
| Server CPU µs per operation | 276 | 1,060 | | |
| p99 of writes, reads and pages, ms | 158, 98, 186 | 375, 211, 197 | 25 | No |
| The same in an open loop at half of the rate, for 10 s | 61, 35, 74 | Not measured | 25 | No |
| Failed requests; wrong answers | 0; 0 | 0; not checked | 0 | Yes |

Both systems were limited by the CPU. A Curie node read about 3,600 blocks a second from disk, and took about 1 GB beyond its heap and block
cache. With uniform keys the mix ran at 18,234/s. The highest rate within 25 ms was not searched, and the run was stopped before its final
comparison. It predates the delta chains and the present compaction settings; [reads-from-disk.md](reads-from-disk.md) has the profile.

## Other access patterns

One site of 3 virtual machines with 8 cores and 32 GiB each: 6 shards, 48 partitions, TLS, 8 GiB of heap, 1 GiB of block cache, and a round trip of
about 3 ms. The data is in the page cache. Cells have operations a second, then server CPU µs for each, from one run. No answer was wrong, and every run
passed its final comparison.

```sh
bin/curie bench -d site --workload patterns --records 1000000 --clients-per-site 4 --warmup 20 --duration 20
```

| Phase | 1 million records | The same, `--interface http` | 10 million (1) | 30,000 of 64 KB (2) |
| --- | --- | --- | --- | --- |
| Bulk load, records (3) | 32,525; 440 | | 29,614; 461 | 2,122; 5,086 |
| The registry mix | 47,056; 226 | 26,471; 418 | 26,887; 562 | 8,180; 1,193 |
| The mix with uniform keys | 48,325; 235 | 26,725; 398 | 10,733; 1,370 | 7,530; 1,193 |
| Bursts of 90% writes | 43,709; 267 | 21,164; 514 | 19,565; 1,974 | 8,968; 1,133 |
| Multi-get of 10 keys | 7,428; 915 | 5,812; 1,094 | 6,032; 2,538 | 238; 8,017 |
| Range page of 100 keys | 31,644; 394 | 14,635; 562 | 22,283; 569 | 16,674; 450 |
| Descending page of 100 keys | 31,544; 398 | 17,057; 529 | 25,754; 483 | 15,026; 566 |
| Count of all records in 40 groups (4) | 5,845; 1,921 | 4,845; 2,123 | 1,529; 5,682 | 6,278; 1,664 |
| Full scan, records | 66,819; 59 | 31,513; 57 | 47,637; 77 | 2,029; 892 |
| Index build on 3 replicas, records | 201,254; 59 | | 197,013; 66 | 26,782; 481 |

| Command, wall time | 1 million records | 10 million |
| --- | --- | --- |
| `curie export T - --format jsonl` | 23 s | 175 s |
| `curie import` of 1 million of those rows, without indexes | 35 s | |
| `curie query` of all keys; with `--order asc` | 5.6 s; 4.6 s | 34 s; 28 s |
| `curie count --group-by` | 1.4 s | 1.4 s |
| The benchmark's final `curie verify`, 4 indexes | 75 s | 491 s |

1. The phases up to the multi-gets overlapped the compaction that followed the load. It briefly filled the 24 GB disk, although the data
   is 17 GB, and 599 writes of the uniform phase got `disk_full`.
2. `--record-bytes 65536 --concurrency 200`. A million such records do not fit on these disks.
3. The target is 50,000/s. With `--bulks-in-flight 192`, two loads reached 45,000 to 49,000/s for 15 s, and averaged 33,740 and 32,743/s.
   On the 4-core machines above, 10 million records loaded at 14,359/s.
4. Measured before counts [summed leaves by their totals](bulk-paths.md#counts).

Not measured: HTTP at 10 million records, and an import of 10 million rows.

## Healing

Unless a row says otherwise, the cluster is 5 sites of 3 virtual machines with 8 AMD EPYC cores each: TLS, 4 shards, 48 partitions,
ZGC with 10 GiB of heap, and an 80 ms round trip through the link proxy. Links are capped at 67 Mbit/s, so that each of 2 million keys has
the bandwidth of 30 million at 1 Gbit/s. Every record changes on both sides, where the registry's split changes 7%. Records have 1 KB, not
2 KB. The machines' network runs through tunnels that add 2 to 30 ms, and their hosts are shared: some lost a third of a core or more to other guests.
"One machine" is `curie dev up --sites 2` on 8 such cores. A figure is from one run unless two are given.

| Figure | Target | Measured | Met |
| --- | --- | --- | --- |
| Heal of 2 million keys, writes stopped (1) | 120 s | At least 107 s; at least 153 s with 4 cores and 2 shards. The transfer takes about 45 s. | Not shown |
| Bytes on the wire, against the compressed changes (1) | 1.5x | 1.24x in both runs | Yes |
| Heap during a split, 4 cores, earlier build | Flat | 1.6 to 1.7 GB after collections, throughout | Yes |
| Heal at 50,000 operations/s (2) | 300 s | At least 296 s; all lags under 1 s again by 298 s. A run on an earlier build was stopped unfinished at 160 s. | Not shown |
| Local p99 in each 10 s of that heal (2) | 1.5x | Writes: 90 ms before the split, 480 ms in it, 250 to 390 ms during the transfer (47, 72 and 71 to 77 ms in the other run). The admission overloads the sites for about 40 s, and the clients' queue takes 150 s more to drain: up to 34 s. | No |
| Failed requests (2) | 0 | 5,634 of 14.9 million: `no_quorum` 2,929, `outcome_unknown` 2,367, `overloaded` 338. The other run had 1,063. | No |
| Visibility between connected sites during that heal (2) | At most 10 s | 54 s for one pair, from a fault that has been fixed since. After the fix: 1.2 s, but only with 3 sites and 16,000 keys on one machine. | Not shown |
| The same during the split, p99 (2) | 1 s | 400 ms | Yes |
| 100 writes per key against 1, one machine (3) | 1.2x | Time 1.17x (68 s, 58 s), bytes 1.14x | Yes |
| Disk during a split, 20 million writes to 100,000 keys (3) | Follows the keys | 1.2 GB before; 4.5 GB after 3.7 million writes, then 3.5 to 5.9 GB as compactions run | Yes, after a step |
| After deleting 90% of 1 million records, one site (4) | No tombstone; disk 1.3x of a fresh load | No tombstone; 1.24x (1,065 MB, 856 MB; 5,400 MB before) | Yes |
| Term of 5 million records against a full scan, after a split, one machine (5) | Equal | Equal | Yes |
| Its first page and count, p99 (5) | 10 ms | 16 and 15 ms just after the heal; 1.6 and 1.4 ms just after removing 99% | In part |
| Writes to it, against cold terms (5) | 0.9x | 1.34x (47,363/s, 35,406/s); the cold phase ran first | Yes |

1. `curie bench --workload heal --records 2000000 --record-bytes 1024 --fault-program FILE`. The final comparison found the sites equal
   with 4 cores, and was not run to its end with 8. Each side converges before the heal. The times of (1) and (2) are lower bounds:
   the benchmark then waited for the indexes of only one shard per site.
2. The same with `--rate 50000 --split 30`, from one client machine whose tunnel was near its limit. The final comparison found the sites equal.
   [heal-flow-control.md](heal-flow-control.md) has all runs.
3. `--workload heal --records 100000 --record-bytes 1024 --writes-per-key 100`. The times are with 3 Mbit/s links. The sizes are of six nodes,
   from a run of 9 minutes. Only the [idempotency records](idempotency-records.md#expiry) follow the writes, for 21 minutes at most; they reached 6 MB per node.
4. `--workload mass-delete --records 1000000 --duration 60`, against `--records 100000`, on one machine of 4 cores. Logs and other fixed
   costs are about 300 MB of both sizes.
5. `--workload hot-term --records 5000000 --duration 20 --split 20 --bulks-in-flight 16`, on 10 cores of a busy machine

[catch-up.md](catch-up.md) compares the heal with replaying the log, and [record-encoding.md](record-encoding.md#costs) has the
size of the causal metadata.

## Faults

`curie check --external-faults --duration 290` ran once against each of two clusters of virtual machines, with TLS, 2 GiB of heap and 80 ms each way.
A power loss drops buffered writes that were not synced. It keeps direct writes, so only the simulator tests the log's own `fsync` and torn blocks.

| Cluster and options | Faults | Operations | Violations | Unplanned exits |
| --- | --- | --- | --- | --- |
| 5 x 3 machines of 3 cores, `--seed 811 --clients 20` | Power loss of two single nodes, of three sites (one cut off, one with slow disks), and of all nodes during a five-way split and again 6 s after its heal; pauses of a node and a site; disks at 20 and 100 operations a second; clocks at +1 h and -10 min; a one-way cut and a cut inside a site; two emptied disks | 1,332,790 | 0 | 0 |
| 2 x 7 machines of 2 cores, `--seed 812 --clients 12` | Power loss of two single nodes, of a site that was cut off, and of all nodes during a split; pauses of a node and a site; clocks at -10 min; a one-way cut and a cut inside a site; two emptied disks | 384,503 | 1 | 0 |

The violation is of `PAGING`, 5 s into the load and before any fault: an unordered query missed a write that was 209 ms old. A
[large site](../docs/queries.md#large-sites) may do that, but [this check](../docs/checker.md#limits) does not allow for it. Of that run's 37,916 lookups and counts, 1,853 missed a
patient or phone term that their site had acknowledged. None of those had `Curie-After`, and none missed one that was older than 1 s.

The operations include those that failed during a fault, and the final reads. These runs do not check availability; [failover.md](failover.md#release-010) has the failover times.

For overload, six client machines ran `curie bench --workload registry --mix write=1 --records 5000 --clients-per-site 2` against
one site of 3 machines, each with one shard and 2 GiB of heap. The target at three times the capacity is 80% of it.

| Phase | Offered | Successful writes | p99 | Failures |
| --- | --- | --- | --- | --- |
| Before, `--concurrency 350` | Closed loop | 22,400/s | 560 ms | None |
| Overload, `--rate 16000` | 64,000/s, and up to 96,000/s | 22,000/s | 310 ms | Only `overloaded` |
| After, `--concurrency 350` | Closed loop | 20,500/s | 350 ms | None |

Two clients started the overload late, and their writes are not counted. No node ran a full garbage collection.

## Scale

These runs use virtual machines with AMD EPYC cores, TLS, and a network whose tunnels take up to half of each node's CPU; that share is not in
the CPU per operation. Each client machine has 4 cores and runs the `registry` workload on its own table, and the rates are sums. The
clients ran a modified `curie bench` that starts the phases in lockstep. A figure is from one run. No checked answer was wrong.

### Five sites of 40 nodes

Nodes have 4 cores, 2 shards, ZGC and 6 GiB of heap. There are 480 partitions and 30 million records of 2 KB, and the links have 80 ms and 1 Gbit/s.
Each of 40 clients sends its live load to one site. One node in each site is down. Phases last 15 to 30 s, too short for a steady state of
compaction. A p99 is that of the worst client, and no request of these phases failed.

| Load | Operations/s | CPU each, µs | p99 of writes, reads, pages, ms | Lag between sites |
| --- | --- | --- | --- | --- |
| Open loop | 60,000 | 2,902 | 138, 60, 460 | Under 2 s |
| Open loop | 452,000 | 613 | 288, 176, 685 | Falls to under 2 s |
| 80,000 in flight | 569,000 | 472 | 345, 231, 992 | Falls from 16 s to under 3 s |
| Open loop: 150,000 writes and 600,000 reads | 750,000 | 397 | 2,279, 541, 1,739 | **Grows to 17 s** in the worst site |
| 200,000 in flight | 903,000 | 323 | 790, 444, 1,631 | **Grows to 17 s** |

The target is 750,000 with a p99 of 25 ms. The cluster serves that rate for 30 s, but replication does not keep up with it, and no rate meets the latency
limit. The bulk load ran at 143,000 records a second, and replication fell 130 s behind it.

| 30 million keys changed on both sides of a 2\|3 split | Target | Measured | Met |
| --- | --- | --- | --- |
| Heal with writes stopped | 120 s | About 400 s: 130 s of transfer and 270 s of applying, by `GET /v1/status` | No |
| Heal at peak load | 300 s | Not measured | |
| Equal sites afterwards | All records and indexes | The counts of every index, and 200,000 sampled records, were equal. `curie verify` was stopped unfinished after 336 s. | In part |

Both steps wait for their slowest partitions: the transfer was 90% complete after about 65 s, and the applying after 150 s. The five nodes
that had been down were restarted as the split began. While they caught up, 722 of the 60 million changes ended with an unknown outcome.

### Throughput by site size

One site, with nodes of 2 cores, 1 shard and G1, and 400 requests in flight per node. The figures for 5 and 40 nodes come from an experiment with fixed
[flush pauses](large-sites.md) near today's. The run of 100 nodes was short, and predates two fixes for its overloaded control members.

| Nodes | Operations/s | CPU each, µs | Per core | Target |
| --- | --- | --- | --- | --- |
| 5 | 42,000 to 47,000 | 79 to 94 | | |
| 40 | 172,000 to 185,000; 106,000 with one overloaded node | 135 to 140; 207 | 0.46x to 0.53x of 5 nodes | 0.8x, missed |
| 100 | 42,000 to 179,000, with some `no_quorum` | 324 to 1,138 | At most 0.42x of 40 nodes | 0.8x, missed |

Three costs grow with the site: a page of a small postcode asks up to a third of the shards, fewer messages share a packet, and the five control
members hear from every shard.

| Messages in the simulator, with one shard per node | 3 nodes | 40 | 100 |
| --- | --- | --- | --- |
| Idle, per node and second | 77 | 91 | 85 |
| Per update, sent to any node | 13.0 | 17.9 | 15.7 |
| Per get, sent to any node | 2.6 | 4.5 | 4.6 |
| Per first page of a frequent term | 4.0 | 6.4 | 6.5 |
| Per lookup of a selective term | 4.0 | 7.3 | 8.8 |
| Per count of one term | 4.0 | 0.05 | 0.02 |
| Per page of a term with 15 matches | 4.0 | 102 | 228 |
| Busiest node during the updates, per second | 5,700 | 21,400 | 33,000 |

```sh
mvn -pl curie-simulator -am test -Dtest=MessageCountTest -Dsurefire.failIfNoSpecifiedTests=false -DnodeCounts=3,40,100
```

### One large node

Three nodes of 4 cores, 2 shards and 4 GiB of heap each held 11 million records in 18 GiB, as many as their disks allowed.

| Figure | Target | Measured |
| --- | --- | --- |
| Heap after collections, G1, from about 1 million to 11 million records | Independent of the count | 1,350 to 1,450 MiB, mostly caches. The index leaves do grow, by an estimated 4 bytes per record. |
| Ready after a SIGKILL, with an empty page cache, G1, heap not pre-touched | 30 s | 3.8, 4.0 and 4.9 s |
| Listening after a SIGKILL, a node of the 5 x 40 run, with the default ZGC and 6 GiB pre-touched | 30 s | 32 to 52 s. An empty node took about 30 s too, which points to these machines' slow first touch of memory. |

[sizing.md](../docs/sizing.md) extrapolates.
