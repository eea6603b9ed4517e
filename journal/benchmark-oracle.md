# Checking answers while benchmarking

**Problem.** A throughput figure is worthless if the answers were wrong, but the benchmark's clients race on hot keys in five sites, so
there is no single expected value. The check has to accept every legal outcome, be cheap enough to run on every answer, and use memory
that follows the number of keys rather than the number of writes.

| Option | Why not, or why |
| --- | --- |
| Self-validating values: each text carries its key, field and a checksum | Considered, not built. It finds corruption, but not a stale or lost value, and it cannot mark a status, a set element or a counter. It does not work for traces, whose values are given. |
| One writer per key | Considered, not built. It makes the expected value exact, but removes the concurrent edits that the store exists for. |
| A revision field in every write | Considered, not built. Every pair of concurrent writes would conflict, which changes the workload. |
| Record everything and check afterwards | Right for fault tests. At 60,000 writes/s, half an hour is 100 million writes, and more reads. |
| Per-field logs of write intervals, with a visibility horizon | Chosen. |

**The design.** A value must be gone if a write that certainly observed it is certainly visible; it must be present if it is certainly
visible and no write possibly observed it. Within a site, real time decides both. Between sites, the markers that measure visibility
delay do double duty: by causal consistency, a site that shows a marker holds everything that its origin acknowledged before the
marker. So the same markers bound remote staleness, detect convergence, and tell when a log entry can be dropped. Known cuts give the
other direction: a write cannot have observed one from across a split, so both must survive.

**Costs accepted.**

- A record's first update is kept as an array of hashes, and a field gets a log only when it is written again.
- A page has 100 keys and a tenth of the operations are such pages, so checking every hit would mean ten record lookups per
  operation. Eight keys per page are sampled.
- Logs are pruned against a horizon that is 2 to 4 s old, so a read that takes longer than that is not judged.
- A write of unknown outcome stays a possible replacement forever, which weakens the check for lost values on its field.

**Workload choices that are easy to get wrong.** If deletes followed the key skew, the hottest key would be deleted within about a
thousand operations, and the skew would vanish; they are uniform. A status edit that redrew the status would often leave the index
unchanged; it always changes it, with transition probabilities that keep 20% open. Random text over 16 symbols compresses 2:1 under zstd
through entropy coding alone, which LZ4 lacks; the generator repeats phrases instead.

## Members of the result

`--json` writes `{"seed", "table", "site_count", "phases": [...]}`, also when the run fails.

| Member of a phase | Meaning |
| --- | --- |
| `name`, `timed`, `seconds` | Phases that only prepare or verify are not timed. |
| `operation_count`, `operations_per_second` | Successful requests, a 404 to a read included. A bulk counts as its writes. |
| `server_cpu_seconds`, `server_cpu_micros_per_operation` | User and system time of all nodes, from the operating system or, on separate machines, from `/metrics`. It includes idle work and the probes, and excludes the link proxy. |
| `p99_ms`, `latency_ms` | By class: `write`, `read`, `query`, `count`, `multi_get`, `bulk`. `latency_ms` has `count`, `p50`, `p90`, `p99`, `p999` and `max`. An open loop measures from the intended start. |
| `windows` | Counts and `p99_ms` for each 10 s |
| `remote_visibility_ms` | From a write's acknowledgment until another site shows it, between sites that were not cut off from each other. Sites that were count again once their lag is under 1 s, or in the phase after the heal. |
| `error_count`, `error_count_by_code` | Failed requests. They have no latency, and do not fail the run. |
| `wrong_result_count` | Answers that the checks rejected. The first 20 are printed. |

For visibility, each site writes a marker about ten times a second and polls all markers every 20 ms, so a delay is overstated by up to
one poll. A marker that is still on its way at the end of a phase counts with its age. Convergence is detected by the same
markers.

| Member of the phase `heal` | Meaning |
| --- | --- |
| `convergence_seconds`, `lag_recovery_seconds`, `write_back_seconds` | From the links' restoration until all sites show every earlier write, lag by under 1 s, and have no catch-up left |
| `max_wrong_key_count`, `max_count_error` | The worst of `cohort_answer_count` pages and counts of 800 known cases, in every site twice a second. Anything but 0 fails the run. |
| `error_count`, `lost_leadership_count` | Failed requests; replicas that stopped leading, the balancer's moves included |
| `remote_visibility_ms` | Between sites that stayed connected |
| `worst_p99_ratio` | With `--rate`: per class, the highest p99 of any 10 s over that of `steady` |
| `timeline` | As in every timed phase: the latencies and errors of each second in process 0, from `start_epoch_millis` |
| `cpu_micros_per_row`, `disk_bytes_per_row` | Without `--rate`: all CPU time and disk writes until the write-back ends, per changed key and replica |
| `wire_bytes_ratio` | Without `--rate`: `wire_bytes_across_split` over each side's keys and last values under zstd level 3, once for each site of the other side |

## Phases of the other workloads

| `--workload` | What it does | Read from the result |
| --- | --- | --- |
| `classes` | The registry's mix, then each operation class alone. Each phase ends at convergence. | `mix`, `read`, `postcode_page`, `patient_page`, `count`, `write` |
| `patterns` | The mix for `--duration`. Then, for `--pattern-duration` (10 s) each: the mix in an open loop at half of that throughput, uniform keys, bursts of 90% writes (2 s on, 3 s off), multi-gets, range pages, ordered pages and grouped counts. It also times a full scan and the build of a fourth index, in records a second. | `mix`, `half_rate`, `uniform`, `write_bursts`, `multi_get`, `scan`, `range_page`, `ordered_page`, `grouped_count`, `index_build` |
| `heal` | Both sides of a 2\|3 split write about 300 bytes, `--writes-per-key` times, to the same `--changed-keys` cases. Each side then converges and waits for `--split` seconds, unless that is 0. `--rate` adds the registry's traffic to that wait and to the heal. | [Figures of a heal](#members-of-the-result); `disk_bytes` of `load` and `changes` |
| `failover` | Pauses, resumes, kills and restarts each node of site 0, and at last kills its coordinator, under the mix at `--rate`. The load runs for `--duration` before and after each fault, and for `--warmup` after a restart. | `pause-N`, `kill-N`: `affected_max_ms`, the longest request for a key that the node led; `query_max_ms`; `other_p99_ms_before`, `_during` (3 s) and `_after`, for all other keys; `error_count` |
| `hot-term` | One term holds all `--records` small records. Creates in cold terms and in it, moves in and out on both sides of a split, then removal of 99%. | Throughput of `hot-writes` against `cold-writes`; p99 of `reads` and `reads-after-removal`, at 1,000 pages and counts a second |
| `mass-delete` | Deletes 90% of the cases, and idles for `--duration` before and after. | `tombstone_count` and `disk_bytes` of `idle-after-delete`, the latter against `idle-after-load` in a new cluster with a tenth of the records |
| `node-changes` | The registry mix at `--rate`, while a node of the first site is drained, replaces another, and that one is added again. That site needs four or more nodes. | p99 of `drain`, `replace` and `add` against `steady` |
| `hot-record` | Edits with the usual skew, then with half of them on one case, from all sites | `hot` against `spread` |
| `large-set` | Adds and removes single elements of a set of 10, then of `--elements` | `large-set` against `small-set` |

`multi_get` reads 10 keys, `range_page` 30 days in ascending order, `ordered_page` a disease's latest open cases, and `grouped_count` all cases by
disease. Every 20th access to the active set replaces one of its members. `--interface http` uses keep-alive connections to all nodes in turn,
without pipelining or retries. The rate search runs at most 8 trials of at most 15 s.

`patterns` compares each of its range pages,
ordered pages and grouped counts exactly with its scan. A field that one record uses with two types, or
both whole and by nested paths, is only compared between sites.

The checks limit the size of a run. With 10 million records, 30 minutes of the mix used 11 GB of heap, and the final comparison ran in 24 GB
and took 8 minutes. Set the heap with `CURIE_JAVA_OPTIONS=-Xmx24g`.

## Several processes

- `--records`, `--rate`, `--concurrency` and `--bulks-in-flight` are totals. If the process count is a multiple of the site count, each process uses one site.
- Phases start together. The processes meet in the table `run1_barriers` of the first site, and fail if their options differ or one of them exits.
- Each prints the joint result, from merged histograms. A window has the highest p99 of any process. Process 0 measures remote visibility.
- All processes read and edit the 256 hottest cases, which do not drift and are never deleted. Every other case belongs to one process, which
  [checks](../docs/benchmarks.md#checks) it during and after the run. Reads of the 256 are checked only for missing fields, and they are compared between sites.

## Another store

`io.curie.bench.driver.Driver` turns a `Request` into a `Response`. A `Testbed` combines it with a `CpuMeter`, a `ReplicaVerifier` and
optionally a `FaultInjector`, and `Benchmark.execute` runs any workload on that. The checks assume Curie's merge rules and causal consistency.

## Several processes

The oracle needs every write to a key, with times from one clock. One client machine generates about 20,000 operations a second.

| Option | Verdict |
| --- | --- |
| A table per process | Used for 0.1.0. It divides the hottest key by the process count. |
| Each key has one writer | The hottest key would be written in one site, and never have the conflicts that make it six times larger. |
| Send all writes to one checker | Needs a protocol, synchronized clocks, and one machine for 150,000 writes a second. |
| **Share the first 256 ranks, and deal out the others** | Adjacent ranks beyond those are almost equally frequent, so the joint distribution stays Zipf. |

The price is that the shared cases, a third or more of the keyed operations, get only weak checks, and that each other case is used from one process.
The barriers are records in the cluster under test, so no process listens on a port.

A split needs two barriers on each side of it. The oracle may assume a cut only after it has taken effect, and must drop that assumption before any link
returns. So process 0 runs the fault program between two barriers, and the others record the cut after the second and the heal before the first. Clients must reach
all sites throughout. Only process 0 polls the nodes during the heal, and only it writes and checks the cohort.

Under `registry`, a process that uses one site edits its own cases on one side only, so only the shared cases conflict. Under `heal`, each process changes each of its
cases in one site of each side, so every merge is checked.

## Tables of any size

The oracle takes about 1 KB per case, and the final check read every case through a client. Each process also held a status byte for every case of all processes,
and a Zipf table for every rank: 720 MB at 400 million records. Now `--checked-records` selects a sample, statuses are kept only for a process's own cases, and ranks beyond 65,536 come from the integral of the weights.
Lost writes outside the sample show only if replicas or sites differ.

On separate machines, links are cut by whoever controls the network. `--external-faults` therefore only observes the sites' statuses. A cut counts once all its links are `down`, and the oracle
drops it before it asks for the heal, so the checks stay sound.

`bin/bench-cluster` was rehearsed on four cores: the load, the peak with killed nodes, a refill, `verify` and `check` on 2 x 4 nodes with 20,000 records, and the heal on 3 x 3 with 6,000. Two clients with heaps of 192 MiB also loaded 250,000 records into one site, whose comparison took 2.4 s. Nothing larger has run.
Killing the coordinator beside a node that was down took a majority from partitions of that small site, hence the rule in the manual. With a node down, defining the indexes took 20 s, so all sites now do that at once.

## Comparing sites

`curie verify` read every record of every site through one process, and had not finished 30 million after 336 s. The nodes already hashed their replicas to compare
them, and those hashes are equal in converged sites. They are now returned per partition and table. A Merkle tree was not needed: a differing partition is a
thousandth of the table, and the old scan names its keys. The nodes' index check shares the term encoding with the index, so `--scan` keeps the independent one.
