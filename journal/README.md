# Journal

One file per design decision: the problem, the options with their numbers, and what failed. The figures date from the decision;
[docs/](../README.md#documentation) has the current ones. [open-problems](open-problems.md) lists the open failures and missed targets.
Each file in [bugs/](bugs/) records a bug: who found it, how it showed, its cause, the fix with its cost, and its test.

| Area | File | Decision |
| --- | --- | --- |
| Overall | [site-as-actor](site-as-actor.md) | A site is one actor, and orders its history in epochs |
| | [partition-structure](partition-structure.md) | The partition is split into packages by job |
| | [rolling-upgrade](rolling-upgrade.md) | A site switches its format version as a whole, and the simulator checks at decoding |
| Records | [dots-per-partition](dots-per-partition.md) | A dot counts one site's deltas in one partition, and carries no epoch |
| | [contexts](contexts.md) | A context names exactly the changes to its own record, deletes included |
| | [record-encoding](record-encoding.md) | A record is its encoded bytes |
| | [concurrent-objects](concurrent-objects.md) | Concurrent objects and mixed types are conflicts, and are never blended |
| | [retractions](retractions.md) | One display rule for a timed `null`, which writes keep true |
| | [safe-writes](safe-writes.md) | Writes that need a context, forms and discards |
| | [tombstones](tombstones.md) | Every delete leaves a tombstone, which is pruned with the record's floors |
| | [regional-survivors](regional-survivors.md) | A restricted edit records its access, for the case of a concurrent delete |
| | [table-copies](table-copies.md) | A copy repeats each write with its timestamp, and wraps the entries of its history |
| | [dropped-history](dropped-history.md) | A drop ends the history that its site had applied, and each site removes that by itself |
| Within a site | [own-raft](own-raft.md) | A Raft core of our own instead of a library |
| | [evaluate-at-apply](evaluate-at-apply.md) | Each replica evaluates a write in log order |
| | [read-barriers](read-barriers.md) | Linearizable reads without leases |
| | [epoch-grants](epoch-grants.md) | Taking the epoch register and admissions off the request path, without a clock |
| | [write-forwarding](write-forwarding.md) | When a forwarded write may be reported as not applied |
| | [idempotency-records](idempotency-records.md) | Generated idempotency keys are numbers that share a row |
| | [failover](failover.md) | Serving again within a second of a kill or a pause |
| | [site-availability](site-availability.md) | One announced verdict drives fast refusals, the site probe and clients' failover |
| | [damaged-replicas](damaged-replicas.md) | Detecting and refilling replicas that lost data |
| | [damaged-files](damaged-files.md) | When a node gives up its files |
| | [limits-of-the-fault-model](limits-of-the-fault-model.md) | What the surviving nodes cannot decide, and a check of each argument |
| | [limits-of-replication](limits-of-replication.md) | Why some removed values return, and some metadata stays |
| | [limits-of-recovery](limits-of-recovery.md) | Which writes a salvage, a rejoin or a retirement cannot merge, and why |
| | [bad-nodes](bad-nodes.md) | Swapped directories, copied or moved nodes, and idle clients |
| | [catalog-and-tokens](catalog-and-tokens.md) | When a cached catalog may authorize, and how tokens merge |
| | [catalog-epoch](catalog-epoch.md) | How a shard knows that its catalog has other sites' changes |
| | [site-bootstrap](site-bootstrap.md) | Creating a site without trusting an empty disk |
| | [placement](placement.md) | Even replica placement with few peers per node |
| | [layout-confirmation](layout-confirmation.md) | Moves act only on a layout that the coordinator has confirmed |
| | [obsolete-messages](obsolete-messages.md) | Messages of a previous incarnation, duplicated operations, and a former leader's seals |
| | [apply-backpressure](apply-backpressure.md) | A backlog of writes waits before the log, where it delays no read |
| | [load-balance](load-balance.md) | Moving load away from slow and cold nodes |
| | [node-changes](node-changes.md) | Restarting, adding and draining nodes under load |
| | [tail-latency](tail-latency.md) | Thread priorities, pinning, the collector and pacing, against a p99 of 10 ms |
| | [fixed-costs-and-tail](fixed-costs-and-tail.md) | The reference run's stage table, thread priorities and merge slices |
| | [flat-profile](flat-profile.md) | The compilers' priority, reads in place, and options that gained nothing |
| | [frames-per-operation](frames-per-operation.md) | Reads and appends share one batch per slow round trip |
| | [query-rotation](query-rotation.md) | Clients send queries to one shard at a time, until 0.3.1 |
| | [suffix-reads](suffix-reads.md) | Followers confirm each other's reads while their leader is late, and slow calls are hedged |
| | [query-bundles](query-bundles.md) | One call per shard for all queries of a turn, and how long a turn is |
| | [traced-tail](traced-tail.md) | What makes the p99 of the reference run |
| | [idle-cpu](idle-cpu.md) | Fewer wake-ups on an idle node |
| | [scrub](scrub.md) | Comparing replicas while they change |
| | [one-pass-verify](one-pass-verify.md) | Verifying in one scan, with progress and cancellation |
| | [stage-table](stage-table.md) | The stages' cost in 0.2.0 and 0.3.0, and the causes of the missed speed targets |
| | [time-table](time-table.md) | Where the main job's time goes, and what the fixes of 0.3.1 cost |
| | [lagging-members](lagging-members.md) | A node that was down replays a spool instead of receiving snapshots |
| | [feedback-loops](feedback-loops.md) | A request's cost must not grow with the lag or with an admission's size |
| | [site-run](site-run.md) | One measured site beside sites that only write, with checked answers |
| | [hot-keys](hot-keys.md) | Gets of hot keys go to followers, and equal gets share a rendering |
| | [overloaded-large-site](overloaded-large-site.md) | Why overloaded large sites stayed overloaded |
| Between sites | [epoch-exchange](epoch-exchange.md) | One level-triggered message for epochs and catch-ups |
| | [stream-cost](stream-cost.md) | What streams cost per request, and the steps that would lower it |
| | [catch-up](catch-up.md) | A heal whose cost follows the keys changed, not the writes |
| | [catch-up-rounds](catch-up-rounds.md) | Ending a heal without a replay, a needless full sync or a restart |
| | [prepared-records](prepared-records.md) | Exact queries during a heal |
| | [heal-throughput](heal-throughput.md) | Joining a catch-up's rows once per site, on other threads |
| | [deferred-joins](deferred-joins.md) | Staging and writing back outside the log's order; the cache at an admission; late credit |
| | [leaf-merges](leaf-merges.md) | Rewriting posting blocks on reader threads |
| | [bounded-admissions](bounded-admissions.md) | An oversized epoch is a gap that a catch-up closes |
| | [epoch-pace](epoch-pace.md) | Grants that follow the time of a change of epoch, shard by shard |
| | [slow-components](slow-components.md) | Links, disks and nodes that are slow but not dead, and the evacuation of slow nodes |
| | [replication-lag](replication-lag.md) | Why the lag diverged beside slow machines, and the flow control that lets it drain |
| | [heal-budget](heal-budget.md) | What a heal costs now, and the remaining steps |
| | [tag-spool](tag-spool.md) | One pass for a catch-up's postings |
| | [sparse-heal](sparse-heal.md) | Compaction settings, one bound for the posting logs, and what a sparse heal costs |
| | [heal-progress](heal-progress.md) | One estimate for a whole heal, and fewer leaderships for its slowest node |
| | [heal-spike](heal-spike.md) | Why requests took seconds just after a catch-up's admission |
| | [heal-flow-control](heal-flow-control.md) | Sharing the link and the CPU between a heal and live traffic |
| | [work-scheduler](work-scheduler.md) | One scheduler for a shard's work, with credit from followers |
| | [background-disturbances](background-disturbances.md) | Why heals, replays, backups and refills still disturbed requests |
| | [ending-incarnations](ending-incarnations.md) | Merging a damaged site's writes, and ending its incarnation |
| | [unchecked-restores](unchecked-restores.md) | A restore or rejoin that cannot be checked needs `--force` |
| | [rollback-admission](rollback-admission.md) | Admitting one branch of a rolled-back site, and what such a site cannot know |
| | [peer-transport](peer-transport.md) | Noticing a silent cut, and its heal |
| | [heal-latency](heal-latency.md) | Why requests are slow during a heal: the compilers, blocking reads and large counts |
| Storage | [shared-log](shared-log.md) | One write-ahead log for all groups of a shard |
| | [log-tail](log-tail.md) | Telling a torn write from lost log data |
| | [write-back-store](write-back-store.md) | A write buffer and checkpoints in front of RocksDB |
| | [delta-chains](delta-chains.md) | Deltas behind the record, against blind appends, separate large values and RocksDB's settings |
| | [write-tail](write-tail.md) | What the slowest writes wait for; fewer probes and syncs; thread priorities |
| | [paced-writes](paced-writes.md) | Flushes and compactions at the rate that just keeps up |
| | [aot-cache](aot-cache.md) | Starting nodes and commands from a training run |
| | [pacing](pacing.md) | Spacing a busy shard's polls and log commits |
| | [regression-of-0.3.1](regression-of-0.3.1.md) | What made 0.3.1 slower, and the audit journal on the shard |
| | [heap-and-collector](heap-and-collector.md) | Slabs, the collector, huge pages and inlining |
| | [reads-from-disk](reads-from-disk.md) | Loading rows on other threads when the data exceeds the memory |
| | [apply-cost](apply-cost.md) | Where the time of an applied write and a rendered read goes, and what did not reduce it |
| | [caches-and-followers](caches-and-followers.md) | Records in native memory, one index update per admission, G1's marking, and followers that take the leader's result |
| | [slot-tables](slot-tables.md) | Applying deltas through slot tables, and the unbuilt design of off-heap cells |
| | [key-filter](key-filter.md) | A filter of all record keys, so that a create reads nothing |
| | [cold-apply-path](cold-apply-path.md) | Why off-heap cells were not built, and what trimming each stage gained |
| | [value-layout](value-layout.md) | Large records in append-only value files |
| | [full-size-node](full-size-node.md) | One node with 30 million records |
| | [memory-bounds](memory-bounds.md) | Bounding the memory of a shard, and the size of an update |
| | [admission-memory](admission-memory.md) | A large admission indexes its keys in the store, so the write buffer bounds its memory |
| | [products-of-sizes](products-of-sizes.md) | Small requests that expanded, one memory budget, and overload |
| | [purging-erased-data](purging-erased-data.md) | Removing erased bytes from every file |
| | [backups](backups.md) | A backup is a catch-up |
| | [versioned-state](versioned-state.md) | Each part of the stored state has a version, and its old layouts are in `migration` |
| Indexes | [posting-layout](posting-layout.md) | The first layout of postings, since replaced |
| | [posting-tree](posting-tree.md) | Blocks of postings behind a change buffer |
| | [dashboard-queries](dashboard-queries.md) | Lists, filters, date buckets, arrays of objects and conflicting values |
| | [index-term-overflow](index-term-overflow.md) | An overflow list for records with too many terms |
| | [index-builds](index-builds.md) | Building and replacing indexes |
| | [name-search](name-search.md) | Functions in indexes, and why a phonetic code alone misses typos |
| | [page-fan-out](page-fan-out.md) | Pages in one round, and why postings are not partitioned by term |
| | [query-cost](query-cost.md) | The tail of queries at saturation, and cheaper counts |
| | [term-routing](term-routing.md) | Directories for selective lookups, until 0.3.1, and shared counts |
| | [term-filters](term-filters.md) | A local Bloom filter in place of the directory |
| | [large-sites](large-sites.md) | Packets, pacing and the control members at 40 and 100 nodes |
| | [hot-partition](hot-partition.md) | A partition may exceed its share of the link while it uses it |
| | [paged-reads](paged-reads.md) | Cursors that span partitions and resume on any node |
| | [expiring-cursors](expiring-cursors.md) | A page is exact or its cursor expires; cancelling calls |
| | [term-history-log](term-history-log.md) | Former index terms are an append-only log, which only old cursors sort |
| | [bulk-paths](bulk-paths.md) | Concurrent scans, and the cost of ordered pages, counts and loads |
| Interfaces | [client-io](client-io.md) | The Java client's I/O and retries |
| | [postgresql-import](postgresql-import.md) | Formats of their own for PostgreSQL's output, and no URL as a path |
| | [request-context](request-context.md) | A token's restriction is an argument, not the type of a callback |
| | [python-client](python-client.md) | A client in the standard library, without a permanent thread |
| | [parallel-feed](parallel-feed.md) | Segments, retention, shared waits, and cursors that move between sites |
| | [atomic-batches](atomic-batches.md) | Two-phase commit inside one epoch |
| | [unproven-reverts](unproven-reverts.md) | A revert leaves what it cannot undo exactly |
| | [record-history](record-history.md) | Where the history's rows live, and how a revert is planned |
| | [snapshots](snapshots.md) | One copy-on-write frame per shard, set back to each partition's pin |
| | [http-cost](http-cost.md) | The cost of HTTP against the binary protocol |
| | [generated-codecs](generated-codecs.md) | A record's declaration generates its codec |
| | [tool-clients](tool-clients.md) | One HTTP client, typed administrative operations, and the server's class path |
| | [tls-and-audit](tls-and-audit.md) | The TLS provider and the audit log's format |
| | [access-by-record](access-by-record.md) | Where restrictions are enforced, their side channels, and single sign-on |
| | [source-feeds](source-feeds.md) | Event times and field types |
| | [read-costs](read-costs.md) | Reads may omit their context; what contexts and audit records cost |
| | [idempotent-import](idempotent-import.md) | Imports that keep types and conflicts, and resume without counting twice |
| | [reimporting-exports](reimporting-exports.md) | An export carries its read's context, and the partition merges the row |
| | [headers-and-footers](headers-and-footers.md) | Options that declare a CSV file's header and footer, and the checks that stay |
| | [web-console](web-console.md) | A console without a build step |
| Measurements | [five-sites-of-40](five-sites-of-40.md) | The peak and the heal on 200 machines, and why the peak did not hold |
| | [sizing-of-clusters](sizing-of-clusters.md) | The cluster runs behind the sizing advice |
| | [postgresql-comparison](postgresql-comparison.md) | Comparing one site with PostgreSQL and two synchronous standbys |
| | [figures-before-0.3.0](figures-before-0.3.0.md) | The manual's measurements between 0.1.0 and 0.3.0 |
| Testing | [promise-check](promise-check.md) | Each promise of 0.3.0, and how it was checked independently |
| | [promise-check-0.4.0](promise-check-0.4.0.md) | The independent runs against the changes of 0.4.0, and what they found |
| | [fault-injection](fault-injection.md) | Delays and cuts on one machine, through a proxy |
| | [fault-audit](fault-audit.md) | New variants of the fixed faults, and a review of the changed tests |
| | [suspected-recovery-bugs](suspected-recovery-bugs.md) | What became of eight suspected bugs |
| | [simulation-checker](simulation-checker.md) | Checking simulated histories, and the bugs that this found |
| | [history-check](history-check.md) | Checking histories through the public API |
| | [benchmark-oracle](benchmark-oracle.md) | Checking answers while benchmarking |
| | [one-node-sites](one-node-sites.md) | Sites of one node, reusing a benchmark's table, and the default shard count |
| | [cassandra-comparison](cassandra-comparison.md) | Comparing with Cassandra on equal terms |
| | [baseline](baseline.md) | The first version that ran end to end, and its figures |
| | [figures-0.1.0](figures-0.1.0.md) | All measurements of release 0.1.0 |
| | [speed-against-0.1.0](speed-against-0.1.0.md) | Both versions alternately on one host, with phases of 60 s |
| | [cost-of-fixes](cost-of-fixes.md) | The registry workload before and after the fixes of 0.2.0 |
| | [reference-runs](reference-runs.md) | The reference run of each step toward 0.3.0, against 0.2.0 |
| | [roofline](roofline.md) | The cost of each operation class against its lower bound |
