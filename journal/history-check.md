# Checking histories from outside

## Problem

The simulator shares the implementation's assumptions, and runs neither the real transport nor the clients. The guarantees
needed a check that uses only the public API, written from the documents without reading the server, and fast enough for
hundreds of thousands of operations, some of unknown outcome.

## Options

| Option | Verdict |
| --- | --- |
| A search for a linearization | Exponential in the writes of unknown outcome, and covers one guarantee. Not built. |
| A reference CRDT that replays the history | Needs to know what each write observed, which a client cannot see, and would repeat the server's merge rules. Not built. |
| One workload per guarantee, with unique values | Chosen. Each value read names its write, so every checker is polynomial. 734,000 operations took seconds. |

## Decisions

**Counters carry their own proof.** Bounds from acknowledged and unknown increments would hide a double count among the
unknown ones. Each increment instead adds its id to a set in the same update, so every read has an exact expected value,
even after concurrent deletes.

**A write without a context may remove almost anything**, which would excuse most lost edits. Half of the keys therefore
always use contexts. On the others, the recorded splits rule out what cannot have crossed a cut.

**A key is abandoned after a write of unknown outcome** wherever a checker needs its values in order, because that write may
take effect after a later one.

**Equal scans do not prove convergence.** A write and its removal can both be in flight. The final reads first wait, with
`Curie-After`, for a new write from each site.

## Wrong guesses

- The first schedule cut links in every round, which left them up for at most 3 s at a time. A run of 150 s then had 93
  successful `Curie-After` reads. With every third round uncut, and three such clients per site instead of one, it had 3,323.
- A test expected a replayed write to return its first version. It returns a newer one, which no document rules out.

## Can it fail?

Besides the corrupted histories of the unit tests, one run left the fault model on purpose: it wiped all nodes of a cut-off
site. The check reported violations of 12 guarantees, among them durability, linearizability, causal order and erasure.

The later checks were also run against a server with two deliberate bugs, on 3 x 3 nodes with `--faults site_rebuild`:

| Bug | First attempt | After a change to the check |
| --- | --- | --- |
| A context ignores the deletes that emptied its record | **Missed** in 160 assertions. The workload recreated the record in the deleting site, and causal order then delivered the delete anyway. | 7 violations in 204. The other site now writes the surviving field, and that write races with the delete. |
| A wiped site opens at once | Reported only as `unknown_table`, because any error counted as a refusal | 1,548 violations of `FIRST_SYNC`, which now needs an error that a client would retry |

The unit tests had passed both times: a corrupted history shows that a checker can fail, but not that its workload reaches the bug.

No metric tells whether a large site routes its lookups, but the history does. On 2 x 7 nodes, 267 of 5,568 lookups missed an insert that their
site had acknowledged. None of them had `Curie-After`, and none started more than 0.75 s after the insert.

## One report of `PAGING` in a large site

On 2 x 7 separate machines, an unordered query of 23 keys missed a write that was acknowledged 209 ms before it. An ordered query that started 3 ms
later had the key. This was 5 s into the load, and three of the site's first four results had at most two matches. The receiving node had probably
still classified the index as selective, and asked the directory; the history does not name the node, so this is an inference. The wrong guess was
that the check's terms are always frequent. The answer is within the documented second. The check is unchanged, and the run was not repeated.
A case of `RoutingTest` reproduced the pattern in the simulator, until [term filters](term-filters.md) replaced the directory.

## Review of two changed checks

**A query may miss another site's write for a second** (`d8b5d1da`). Accepted, with one correction. The requirement allows an index to miss
very recent changes, and the change follows a [design decision](epoch-grants.md) that the changelog lists. The second starts when a query in
that site first returned the key. The site's own writes, requests with `Curie-After`, final reads and the validity of each hit get no allowance,
and `histories.txt` rejects a late miss, a local one and one with `Curie-After`.

- `IndexChecker` skipped its whole assertion during that second, so it also accepted a **duplicate** hit. It now permits only a miss.
- The check cannot tell a catch-up from a stream, so it no longer tests that queries miss nothing of a catch-up during its first second. The
  `heal` workload's cohort does.

**`QueryModelTest` tracks the writes** ([why](dashboard-queries.md#conflicting-values)). Accepted. The model failed first and was then changed,
so the question was whether it now copies the server. It does not: it adds the values of the test's own plain writes that no later write to that path
or above it replaced, which is the documented merge rule. It still demands equal keys, counts and groups, and queries without
`include_conflicts` are compared with a get as before. Three limits remain. The generator now writes dotted paths only concurrently. Sets and counters still come from the server's get. And a record can
match `include_conflicts` by a value that its get does not list.

The allowance was not used in the three histories that were searched for it. Lookups had 20,417 chances to miss a remote key within a second
of its first sighting, and missed none. So the check does not exercise the permitted miss.

## Runs after the changes to the heal, log, scheduler and epochs

No run had a wrong answer or a lost write among what it checked. Three failed, from two causes, and neither is fixed.

| Build | Cluster | Faults, seed, seconds | Operations | Violations |
| --- | --- | --- | --- | --- |
| `77274bc9` | 5 x 3 machines | External, 911, 240 | 1,134,541 | 0 |
| `42f225b8` | 5 x 3 machines | External, 912, 300 | 1,277,610 | 0 |
| `bf941249` | 5 x 3 machines | External, 913, 230 | 1,052,497 | 0 |
| `42f225b8` | 5 x 3 processes | Default, 902, 120 | 391,549 | 0 |
| `77274bc9` | 3 x 3 processes | `--membership`, 901, 200 | 557,335 | 0 |
| `42f225b8` | 3 x 3 processes | `--membership`, 903, 200 | 528,143 | 1 of `DOCUMENTED_ERRORS` |
| `bf941249` | 3 x 3 processes | `--membership`, 904, 200 | Stopped before its history was checked | `RECOVERY` |
| `bf941249` | 3 x 3 processes | Default, 905, 120 | Stopped before its history was checked | A site did not recover |

The machines were virtual, with 2 cores, 2 shards, 2 GiB of heap and TLS, under `--clients 16`. The delay was 40 ms each way in the first run, and
80 ms during all faults of the others. Each run had:

- a three-way split of 90 s, during which an isolated site lost power, and a later one-way cut that also divided a site;
- power losses and pauses of single nodes, and two emptied disks, some of them during the heal;
- a disk at 30 operations a second, and clocks at +1 h and -10 min.

In the last two, another site lost power 5 s into the heal. Each run completed 9 or 10 catch-ups, and no node exited by itself. These power losses keep
direct writes, so only the simulator tests the log's `fsync`.

### A rebuilt site refused a count

One count got `index_building` for an old index, 0.4 s after the first get that a rebuilt site served. A site receives the definitions with its first
sync and then builds the indexes, but `Coordinator.openSiteIfSynced` does not wait for that, as in 0.1.0. With more records the refusals should last
as long as the build. The site now [opens only when its indexes are ready](site-bootstrap.md#indexes-come-before-the-opening). The check is unchanged.

### A second wipe during a refill

`stale_majority` wiped node 1, whose refill began when node 0 returned. The site reported `healthy` 3.5 s later, and after 2.5 s more the next round wiped
node 0. One partition then stayed without a leader. Heap dumps showed both replicas as recovering: node 1 had installed its snapshot, but accepted
no append yet. The refusal is the [documented limit](../docs/guarantees.md#lost-disks), so the check left the fault model. Its wrong assumption is that
`healthy` means refilled. The status now says `degraded` while a replica recovers.

Seed 905 had the same sequence, and left two replicas of the control group recovering. Both times exactly one group was affected, between its
snapshot and its first append. Whether that refill was only unfinished or had stalled is not known.

The check now also waits for `ok-to-stop` after a wipe. An independent review found that stricter, because a stalled refill now fails `RECOVERY`. It no longer
starts a fault during a refill. With it, seeds 905 (504,054 operations) and 1 (70,994) had no violation, and every refill ended.

## Runs with safe writes

All used TLS, and included stale forms and discards.

| Build | Cluster | Faults, seed, seconds | Operations | Violations |
| --- | --- | --- | --- | --- |
| `4a790ea9` | 3 x 3 processes | `--membership`, 921, 200 | 856,100 | 0 |
| Shortly before `2fcc257d` | 5 x 3 processes | Default, 922, 120 | 498,386 | 0 |
| `aa48540b` | 3 x 3 processes | `--membership`, 923, 200 | 384,137 | 0 |
| `aa48540b` | 3 x 3 processes | `site_rebuild`, `site_rollback`, `split`, `kill`; 924, 120 | 222,911 | 0 |
| Shortly before `2fcc257d` | 5 x 3 machines | None, 931, 240 | 709,890 | 0 |
| The same | 5 x 3 machines | External, 932, 200 | 398,350 | `RECOVERY`, `CONVERGENCE` |

The last run had a site's power loss, four pauses, two emptied disks, a disk at 30 operations a second, and clocks at +1 h and -10 min, but no split. Our script
did not restart that site, because its test of the old process ids still succeeded. The site stayed down for 13 minutes, so the check timed out, and could not define its late
index. No recorded answer was wrong, and `curie verify` found all sites identical within a minute of the restart. But without its final reads the run
is **not a pass**, and it was not repeated.

## Overload with the registry mix

One site of 3 machines with 2 cores, 1 shard and 2 GiB of heap held 50,000 records. Build `42f225b8`, one run, 30 s a phase:

| Offered | Served | Read and write p99 | Failures |
| --- | --- | --- | --- |
| Closed loop of 8,000 | 53,204/s | 344 and 544 ms | None |
| 170,000/s | 44,912/s, or 84%; the target is 80% | 786 and 1,307 ms | Only `overloaded` |
| Then 30,000/s | 29,966/s | 271 and 572 ms | None |
| Then 45,000/s | 44,841/s | 255 and 407 ms | None |

The first 14 s of the overload served only 78%. No answer was wrong, no process exceeded 2.4 GiB, and none ran a full collection.

Two earlier runs did not test the target. A closed loop of 1,000 gave 32,514/s, but 100,000/s offered then served 56,315/s. And with a client heap that
was not touched at the start, throughput fell to 11,000/s for 40 s; `-XX:+AlwaysPreTouch` on the client removed that.
