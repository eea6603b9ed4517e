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
