# Figures between 0.1.0 and 0.3.0

These measurements come from some twenty commits before release 0.3.0, and were the manual's figures until then.
[docs/performance.md](../docs/performance.md) has the current ones. Most speed targets are missed. Latencies are the p99 of writes, reads and pages, in that order. Numbers in parentheses name the methods below.
Each method names its commits. All figures predate some or all of the fixes of 0.2.0, whose [cost](cost-of-fixes.md) was measured separately.

| Figure | Target | Measured | Met |
| --- | --- | --- | --- |
| Highest rate with a p99 of 10 ms (1) | 20,000/s per core; 4x 0.1.0 | 1.8x: 9,000/s, or 600 per core; 0.1.0: 4,900/s | No |
| Latency at 9,000/s (1) | 10 ms | 7.7, 4.4, 6.4 ms; 0.1.0: 14.1, 5.9, 10.7 | Yes |
| Remote visibility p99 at that rate (1) | 500 ms | 252 ms; 0.1.0: 119 | Yes |
| Server CPU per operation at saturation (1) | 0.45x 0.1.0 | 0.88x: 190 µs at 73,300/s; 0.1.0: 215 µs at 64,500/s | No |
| Latency at saturation (1) | | 49, 44, 74 ms; 0.1.0: 57, 43, 73 | |
| Failed requests; wrong answers (1) | 0; 0 | 0; 0 | Yes |
| [Bulk load](speed-against-0.1.0.md#bulk-load) into 3 machines of 8 cores, commit 6e1bcae7, two runs | 65,000 records/s | 17,900 and 25,200/s; 0.1.0: 24,700 twice | No |
| Keys missed or miscounted during a heal (2) | 0 | 0 | Yes |
| Heal with writes stopped (2) | 60 s | 77 s; written back after 109 s | No |
| Bytes on the wire, against the compressed changes (2) | 1.5x | 1.15x | Yes |
| CPU and disk writes per healed row and replica (2) | 50 µs, 2 KB | 163 µs, 3.0 KB | No |
| Leaderships lost in a heal (2) | 0 | 0, also under load | Yes |
| Heal at the peak write rate (2) | 120 s | 179 s; written back after 268 s | No |
| Its failed requests; write p99 (2) | 0; 1.5x | 0; 10x, and 29x in the worst 10 s | In part |
| Latency of 5 x 9 nodes at 168,750/s (3) | 3x a bare echo's, and 100 ms | 117, 100, 173 ms; echo 19 ms | No |
| Its remote visibility p99; failed requests (3) | 1 s; 0 | 1.3 s; 0 | No |
| 5 x 40 nodes at 750,000/s, first 30 s from cold: latency; visibility; failed (3) | The same, when warm | 1.4, 1.1, 2.8 s; echo 24 ms; 24 s; 2.7% | Not shown |
| Coordinator changes in those runs (3) | 0 | 3 and [62](large-sites.md#scrapes-deposed-the-coordinators) | No |
| Heal on 5 x 40 nodes (3) | 120 s for 30 million keys | Not measured since 0.1.0, which took about 400 s; 123 s for their share of 6.75 million on 5 x 9 | Not shown |
| `curie verify` of 30 million records and 3 indexes on 40 nodes, as recorded in commit c2dab148 | 120 s | 65 s | For one site |
| Failover after a kill (4) | 1 s | 253 ms; 566 ms for the coordinator | Yes |
| Failover after a pause (4) | 1 s | 683 to 984 ms; queries up to 1,056 ms | Barely |
| p99 of other partitions meanwhile (4) | Unaffected | 1.3x to 4.1x | No |
| p99 within 2x after one node's CPU or disk drops to a tenth (4) | 5 s | 2 to 4 s | Yes |
| Throughput 20 s after a cold start (4) | 80% of warm | 93% for one node; 69% for the whole site | In part |
| Throughput at three times the capacity (5) | 80% | 84%: 44,912 of 53,204/s; only `overloaded` errors | Yes |
| Worst p99 during a backup; an index build (7) | 2x | 29 and 30 ms; 25 and 41 ms; normally 10 to 29 | In part |
| During a refill; a node addition (7) | 2x | 115 and 147 ms; 119 ms | No |
| Failed requests; worst p99 in a heal at 60% of the capacity (7) | 0; 1.5x | 0, and 0.7% on a slower machine; 1.3 and 1.4 s | No |
| CPU of an idle node, as recorded in commit e19869f4 | 2% of a core | 3.9% | No |
| Violations of the guarantees on separate machines (6) | 0 | 0 in 3,464,648 operations | Yes |
| The same on one machine (6) | 0 | 0 in 1,961,534 operations | Yes |

Not measured again since [0.1.0](figures-0.1.0.md): the highest rate with 100,000 or a million records, Cassandra and YCSB, data beyond the memory, HTTP, hot records, large sets, other access patterns, one large node, and throughput by site size.

## Throughput and latency

(1) Five sites of three nodes share one virtual machine with 32 AMD EPYC cores and one disk. Each node is pinned to one core. Sites are 80 ms apart; TLS, the audit log
and fsync are on. Commit 29e91283 and release 0.1.0 ran alternately, three times each. Figures are medians.
Answers were checked during the runs, but the final comparison of sites was skipped.

```sh
taskset -c 0-14 bin/curie dev up -d /tmp/curie --tls --heap-mib 3072 --cache-mib 1024 --jvm-option=-Xms3g
taskset -a -p -c 15-17 "$(pgrep -f /tmp/curie/proxy)"
taskset -c 18-31 bin/curie bench -d /tmp/curie --workload registry --records 500000 --split 0 \
  --clients-per-site 2 --seed 7 --warmup 50 --duration 60 --extra-rates 9000,9900
```

Open-loop phases last 60 s. Rates other than 9,000/s ran once; the lowest that missed the limit were 9,900/s, and 6,000/s for 0.1.0.
Unlike in this command, the closed loop ran last, for 10 s. [journal/speed-against-0.1.0.md](speed-against-0.1.0.md) has all runs.

## Query forms

One site of three nodes held a million synthetic patients with eight short fields and six indexes. The nodes and one Java client shared four cores of a machine with a load average
of about 60, so differences below twofold mean little. This repeats the measurement:

```sh
bin/curie dev up -d /tmp/forms --sites 1 --heap-mib 1536 --cache-mib 768
mvn -q -pl curie-cli -am package -DskipTests
java -cp "curie-cli/target/test-classes:curie-cli/target/classes:$(cat curie-cli/target/classpath.txt)" \
  io.curie.cli.QueryFormsBenchmark /tmp/forms 1000000
```

In three rounds of 10,000 searches, a birth date and a [similar name](../docs/name-search.md) with one random typo always found the patient, among 1.2 results on average.
The p99 was 7.4, 4.8 and 4.0 ms, and up to 16 ms in the first round after a restart. A phonetic code found 38%.

| Count | Matches | First, ms | Median of the next 21, ms |
| --- | --- | --- | --- |
| By week of dates; of timestamps | 500,000 | 109; 985 | 19; 12 |
| By week and age band; by week with the mean age | 500,000 | 147; 147 | 10; 26 |
| By band of mostly distinct numbers; their sum | 1,000,000 | 330; 539 | 11; 12 |
| Top 10 of 10,000 postcodes | 1,000,000 | 72 | 40 |
| With a filter on an indexed field; on another field | 500,000 tested | 57; 5,160 | 40; 4,630 (a later run, median of 3) |

| All pages of 100 keys, median of three | Matches | Unordered, ms | Descending, ms |
| --- | --- | --- | --- |
| Equality; range; `in` of 5,000 values | 75,000 | 772; 614; 2,395 | 933; 434; 2,248 |
| A month by `prefix`; by `group` | 42,000 | 273; 698 | 252; 651 |
| The `null` group among 500,000 timestamps | 0 | 834 | 688 |
| A filter on an indexed field of 500,000 | 5,500 | 651 | 555 |

## Healing

(2) One run each of two sites with three nodes, 80 ms apart. Each node has one shard and two dedicated cores, and heals 1.125 million keys, which is a shard's part of 30 million keys on 40 nodes of four cores.

```sh
curie dev up --sites 2 --tls --heap-mib 2048 --cache-mib 1024 --jvm-option=-Xms2g
curie bench --workload heal --records 2250000 --changed-keys 1125000 --split 45 --evict-page-cache
curie bench --workload heal --records 1200000 --changed-keys 1125000 --rate 14600 \
  --mix write=385,read=430,postcode_page=77,patient_page=77,count=31
```

Both times are within the 120 s and 300 s that a whole registry may take. Neither run waited for the final comparison, and the loaded one kept its files in memory. No request failed, but its write p99 was 68 ms, against 7 before the split. [journal/heal-budget.md](heal-budget.md#at-full-size) has the details.

### With 1,024 partitions

One run each of five sites with three nodes, on 9 cores of a busy machine:

```sh
curie dev up --tls --partitions 1024 --link-mbit MBIT --heap-mib 800 --cache-mib 64
curie bench --workload heal --records 100000 --record-bytes 900 --bulks-in-flight 5 --split 5
```

| Commit | Mbit/s | Convergence | Wire bytes, against the compressed changes | Leaderships lost | Slowest query |
| --- | --- | --- | --- | --- | --- |
| 76eedf24 | 75 | 41 s | 1.66x | 761 | 4.2 s |
| 90d4bafa | 20 | 76 s | 1.80x | 2,934 | 5.6 s |
| 90d4bafa | 75 | 65 s | 1.65x | 1,068 | 7.1 s |
| 90d4bafa | 1,000 | 71 s | 1.76x | 2,409 | 8.7 s |

No request failed or was wrong, and each final comparison passed. Other sites' writes were hidden for up to 38 s. These heals replay backlogs, and CPU limits them.
The target is 1.5x. Deltas take about 1.3x, and statuses most of the rest. No run has had enough keys to fill half of a link for 5 minutes.

On 32 otherwise idle cores at 75 Mbit/s, three runs of commit 96c33670 converged in 19 to 29 s and sent 1.44x, 1.49x and 1.55x. Commit 76eedf24 took 17 to 21 s, and sent 1.53x to 1.54x. These runs skipped the final comparison.
Sites of 7 nodes have no current figure: on 9 cores, two attempts ended in the load, with timed-out writes.

At commit b5570bc7, a catch-up of 150,000 records of 2 KB between two sites took 43 s at 75 Mbit/s. It sent 1.7x, probably because partitions whose backlog
had not overflowed streamed it too.

### After a long split

At commit 6cc0a8a8, two sites with 12 partitions were split for 205,000 epochs, with one site's clocks accelerated 35 times by libfaketime.
They converged 7 s after the heal, with all 152,311 acknowledged increments of 4,999 keys and no revived record.

## Large sites

(3) One run each, at the registry's peak load per node. Virtual machines have 4 shared cores, 2 shards, 6 GiB of heap and TLS. Sites are 80 ms apart, each with one node down.
Their traffic passes through tunnels on the same cores, and their processors differ by up to a factor of 2.
5 x 9 nodes ran commit ad3c98d9 for 75 s, with 6.75 million records and 10 clients, by the steps of [Benchmarks on separate machines](../docs/cluster-benchmarks.md). No checked answer was wrong, and the final comparison found no difference.
**5 x 40 ran 2fcc257d with 3 million, and only its warm-up was recorded.** [journal/large-sites.md](large-sites.md#runs-of-030) has all phases.

## Faults

(4) A variant of `curie bench --workload failover --rate 27000`, 70% of the capacity of 5 machines with 2 cores: [2 kills and 11 pauses](failover.md#waiting-for-the-election),
and [3 slow nodes](load-balance.md#measurements). Each cold start ran once, in a closed loop. No request failed.
The failovers ran commit d85646b2 and a build that lacked one of its changes; the slow nodes ran d0473bd7 and d85646b2. Commit 7c678b70 recorded the cold starts.

(5) One run of commit 42f225b8 with the registry mix at 170,000/s, on 3 machines with 2 cores.

(6) One run each of commits 77274bc9, 42f225b8 and bf941249 under [`curie check`](../docs/checker.md) on 5 x 3 machines, with power losses, pauses, splits, slow and emptied disks, and clock skew.
A run of a later build was incomplete, because a site was not restarted.
The last four [runs](history-check.md#runs-with-safe-writes) on one machine, of 4a790ea9, aa48540b and a build shortly before 2fcc257d, use TLS, and two of them `--membership`.

(7) One or two [runs](background-disturbances.md#real-processes) of the registry mix on a virtual machine of 8 cores: 14,000/s on 3 nodes, with no failed request, and 23,000/s on 2 x 3 for the heal.
The former ran commits 63a26a18 and 2baf8f7e. The heal ran 3492658e, and on the slower machine 2baf8f7e at 16,000/s.

## Atomic batches

One site of three nodes and a Java client shared three cores of a loaded machine, with 400 single writes a second. In three rounds, a [batch](../docs/batches.md) of five keys had a p99 of 13 to 23 ms, which is 2.1 to 2.5 times a single write's.
One of 100 keys had 20 to 52 ms, and batches that all share one key 19 to 29 ms at 50 a second. In the simulator, the ratio for five keys exceeds the target of 3 with 400 batches a second or ten nodes.

```sh
bin/curie dev up -d /tmp/batches --sites 1 --partitions 48 --heap-mib 1024
mvn -q -pl curie-cli -am package -DskipTests
java -cp "curie-cli/target/test-classes:curie-cli/target/classes:$(cat curie-cli/target/classpath.txt)" \
  io.curie.cli.BatchBenchmark /tmp/batches 6
```
