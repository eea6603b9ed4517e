# Open problems

The manual lists the [reproduced bugs](../docs/known-issues.md).

## Simulator

No run of 100,000 seeds has passed yet; see the [large runs](simulation-checker.md#large-runs). These seeds fail a check of availability, not of an answer:

- At dc9fb9eb, 299 of the 300 seeds from 15000000 passed. 15000225, 10005271, 11002067, 7400007, 6045 and 1149 get `overloaded` for a batch on shared keys, which is the [backlog of batches](bugs/batch-backlog-gets-overloaded.md#slower-disks) by its message; they were not traced again. 12100002 and 11002593 pass. 7400007 needs `-DsiteOperationProbability=1 -DsiteOperations='ROLLBACK|DIVERGENCE|MAJORITY_LOSS'`, and 6045 and 1149 need `-DrecordHistory=true -DsiteOperationProbability=1`.
- At 5a65bb79, the 550 seeds from 16000000 passed, and 279 of the 280 from 17000000. 17000269 was a [bug in the checker](simulation-checker.md#bugs-in-the-checker).
- 20004093, at 23b5fa77 with a workload that was not yet committed, got `overloaded` from the change feed 13 s after the last fault. One replica was wiped, and another needed a state transfer. The leader spent 4 s on the wiped one first, which restores no majority, and a slow disk delayed the other. 0.3.1 has the same order, which is a [known issue](../docs/known-issues.md#disks). Refilling the intact replica first is left to try.
- 1149, on an unmerged build, once failed otherwise: the change feed answered `no_quorum` right after a retirement. That was not reproduced, and has no test.

One seed failed a check of an answer. At dbc64725, 20010017 with `-DsiteOperationProbability=1 -Dreverts=true` salvages and rejoins a diverged site and its neighbor. A later revert then restores a counter that the job had unset, but subtracts one of the job's increments twice. Both branches had used one name for a run, and a revert now [refuses such a record](unproven-reverts.md#diverged-sites). Reverting it exactly is left to try: the planner would have to keep the branches' increments apart.

Of the 200 seeds from 21000000, one failed at the commit that added this paragraph. In 21000090, a site is retired and rebuilt while a node still claims format version 5. That node then stops on an entry of version 6 in a catch-up's row.
`LayoutEditor.listFormatVersions` counts a retired site as switched, so the other site may write such entries, and should refuse that node. Why it did not is not traced; the simulator's model of that refusal is a suspect too.

## Weak tests

- The simulator excuses `no_quorum` during any local fault, even that of one node. It excuses the expiry of a snapshot by any two restarts in its site, or a change of its nodes.
- For a batch in a rollback's image, the simulator does not check the order of its history entries or the ids of its values.
- Several scenarios with one fixed seed fail after [a few more writes of the catalog](bugs/losing-index-definition-stops-serving.md), so other seeds may break them too.
- `curie check` excuses a catch-up's first second in queries, because its clients cannot tell which changes came in one; `PromisesTest` checks that instead. The heal benchmark waits a second before it checks its cohort.
- The simulator limits the time of an event and the number of events, but not a seed's total time.
- The simulator has no corrupt or unreadable store, so it does not cover the [quarantine rule](damaged-files.md).
- No fixture of an earlier release holds a restore or a rejoin in progress, or a heal of more than two sites.
- The simulator has no value files, so its disk images of earlier releases [missed a bug](bugs/old-row-read-as-escape.md) that halted upgraded nodes. No RocksDB fixture holds a record that a catch-up created.
- `PendingAdmissionTest.pendingAdmissionMarksNoSiteRolledBack` no longer starts a tag spool, so its admission takes one step, and it survived the mutation `seal-after-admission`. The cause is not traced. `SealerTest` catches that mutation.
- `ScrubDuringHealTest` also passes without the drain of [deferred joins](deferred-joins.md) before a scrub step.

## Limits with a fix left to try

An independent check accepted no proof for several [known issues](../docs/known-issues.md), and proposed fixes for an [imported edit](bugs/imported-edit-counts-after-assignment.md). These are also left to try:

- `as_of` can claim later writes if half of the sites' clocks are fast, and a feed that changes its site keeps a lost write until the retirement. [Each fix](limits-of-replication.md#times-and-feeds) costs freshness or availability.
- A restricted token's feed could [store the changed fields](bugs/restricted-feed-counts-other-changes.md) with each key.
- A discarded value could be dropped once all sites have the resolution, and no salvage can bring the opposite one.
- Branch histories grow by 15 bytes for each leadership that writes, because a context or backup of any age may be compared with them. No bound is designed, so no test expects one.

## Suspected from the code

None of these has been reproduced with a control, and none has a test.

- A disk on which 480df3e4 overwrote a staged row of format version 1 cannot be repaired locally.
- A scan, query or batch merges a key with a large pending merge on the shard's thread, and a queued large get can finish an admission's listing in one step.
- A catch-up joins a large set on the shard's thread. On saturated cores, joining five sites' sets of 200,000 elements took 0.2 to 1.2 s each, which may cause an election.
- A logged write of format version 2 or 3 still bounds its expansion by the record's encoded size, which [can now differ](slot-tables.md) between replicas. By the code, only a restore that expands to over 16 MiB, or a write of mostly first assignments of existing counters, could replay differently.

### Backups, history and reverts

- Seen on real processes: the times of removed set elements outlive a delete, so an older `add` to the recreated record gets 412, but a delete that is reverted loses them.
- Seen on real processes: the console's kind of discard always gets 412 for a counter that a retraction divides, and 8 of 496 copies of timed conflicts listed their hidden values in another order.
- Seen once each: one of two parallel runs of `restore-table` exited with 1 although the copy was complete, and only a part of an oversized epoch with history became visible after the loss of its origin. A salvage does not say how many records a bad block made unreadable.
- By the code, a nested or repeated rejoin drops the times of a counter's increments. `checkTwoJobsAmidResets` would miss a lost increment, and `checkValues` accepts additional numbers in a conflict.
- `former_writes` is renamed only with the forks of the salvage that holds partition 0, so a later salvage that adds other partitions or writes may show a dropped table's history.
- A rejoin may end both tokens if the salvaged site had revoked the operator's token and created another, instead of rotating it.
- `CatalogLeases` takes a shard without a stored catalog for one that has granted no lease. That matters only if its node was wiped and serves again within 2 s, while a removed node still runs.
- A new coordinator whose clock is over 10 s ahead of its predecessor's reports `catching_up` briefly.
- The marks of reverted records are compared with a twin without the job, but not amid other writers' deletes and keeps. The revert workloads of the simulator and of `curie check` check no values once a site was wiped.
- Independent testers' fuzzers of event times left these untraced, each seen once: an increment displayed `null` after a revert that was concurrent with a `null`, an older `unset` removed a counter with later increments after two reverts, a form's save left a field `null`, and a counter showed 433 against its twin's 401. Five of 6,000 heals with event times differ from ad1fefd7, and were not judged.
- A rejoin and a heal differed on 1 of 3,000 keys, where the heal left 0 and the rejoin no counter. `RejoinedCounterTest`'s random scripts treat those as equal.
- A command with fetched history that waits for credit could still reach the log after its key's erasure, and then needs another purge.

### Disks, memory and replication

- A user's disk quota gives `EDQUOT` while `statfs` shows free space, so a node should halt instead of reporting `disk_full`. The reserve depends on `statfs` too. It has not been run.
- The refill of a full node copies value files in groups of up to 128 MB, which may not fit its reserve. No test has the scrub repair a replica with value files.
- One load under faults ended with two disks of 900 MiB full for over 3 minutes. It had quarantined four shards and deleted none, and the fuller of two nodes exceeded the other by the size of one. A repetition without any quarantine did not stay full, and its largest sampled store had 251 MiB, but it wrote only half as much. A node deletes no quarantine by itself, because that may be the last copy for a salvage, so such a disk stays full until the [operator moves it](../docs/runbook.md#full-disk). That cause is not confirmed by a run.
- An exception in the merge of a remote delta [must halt the node](bugs/exception-in-terms-halts-replicas.md); none is known. A partition that writes much on both sides of its pin [keeps a copy](bugs/pins-and-refills-retain-write-buffers.md) of its buffered rows.
- A revert's plan excludes the other long reads of a small shard.

### Access, clients and import

- A bulk of 10,000 writes by a user with 100 groups of distinct hidden fields took 9.9 s once, and delayed another user's get by 4.1 s. `selectMembers` and `restrictId` walk all groups for each operation, and `listUncovered` is quadratic.
- By the code, a moved cursor of 0.3.0 keeps `Long.MAX_VALUE` for every other site, so any later retirement expires it.
- A user with 200 groups that do not merge delayed other users' gets to 26 ms on saturated cores, because each request builds their union again.
- A user with two groups can get `index_building` during an index's replacement, because the former definition is tested against both groups whatever the `where`. A rejoin ends its own token and suspends the new one if the salvaged site had revoked the first instead of rotating it. Hidden fields are checked against an index's latest definition, while a former one can answer.

## Unexplained failures

Each counts as a bug until its cause is known.

- The [failed requests of a heal](time-table.md#failed-requests) around its admission are not profiled, and may have another cause than those of the simulator at 95% load.
- `LargeRequestsTest` twice got 503 instead of 429 on a saturated machine. Pauses of the node reproduced that in one of four runs, and in none of six after [a fix](bugs/slow-read-gets-no-quorum.md). The original failures may have had another cause.
- One failover took 6.7 s on cold, overloaded cores.
- On saturated cores, once each: two sites served almost nothing for 200 s after one's restart (no log of it remains), `curie check` reported 4 violations of availability, and a diverged node gave no status for 60 s.
- On saturated cores, 700 writers of 40 KB [still get](bugs/write-burst-is-shed.md) 74 to 1,264 `outcome_unknown` in 40 s, and up to 101 `no_quorum`. Nodes pause for full collections and lose leaderships meanwhile.
- A load of 5 x 3 nodes on 6 cores had 60 `outcome_unknown` writes, a site of 40 nodes had 2,919 client timeouts, and one scheduler trial stalled for 5 s.
- Epochs of 133,000 and 40,000 changes once took 69 s and 34 s to be admitted. [One cause](bugs/large-epoch-waits-for-credit.md) is fixed, but those times were not reproduced.
- Two loads of 5 x 7 nodes with 1,024 partitions on 9 cores each had 4 bulks end with `outcome_unknown`.
- Once, a node reported a second process that did not exist.
- An independent history check of 8ef57f02 on a busy machine had 6 failed requests without a local fault. The four that were examined were queries that timed out. [Slow pages of old cursors](bugs/old-cursor-times-out.md) are a likely cause.
- Two paging loads under faults, on shared cores, had 123 and 77 failed or slow requests outside the recorded faults. A run without node faults had none.
- Two queries about 50 s old reported `indexing` beside erasures and catch-ups. [Evicted history](bugs/overflow-values-evict-history.md) may be the cause. Such queries now get `cursor_expired`.

## Disks and misconfigured nodes

- Two refills were found [between their snapshot and first append](history-check.md#a-second-wipe-during-a-refill). Whether they had stalled is unknown.
- Without a coordinator, a node's status knows only the full disks of the nodes that it shares groups with.

## Large requests and overload

- While a key has a deferred large write, each later small write of it is deferred too, so the queue of a continuously written key may never empty. `curie verify` exits with 0, and reports a replica as behind, if it has diverged by one dot.
- Since the leader evaluates large writes first, a tester measured 28% to 36% fewer of them a second than with 0.3.0, in one run each on a busy machine.
- A CPU quota [counts as congestion](bugs/call-windows-refuse-bulks.md). Before that fix, 48 clients of pages and scans on such nodes had 26 of 384 refused, and none in 0.3.0.
- A read that times out in a call window is not moved to another replica, and a cancelled call that waits there is still sent. No overload by many small bulks has been tried.
- A query with `fields` needs a reservation whenever the render budget is spent, so it may get `overloaded` sooner. 400 clients with pages of 1,000 got none.
- A form, a `discard` or a refused `unset` still decodes the whole field, on the worker thread. A bulk can [repeat that](products-of-sizes.md#refused-writes) for 60 s. Writes of other keys pass it, but the followers' queries wait.
- The memory budget's shares fit in the heap, but its [overshoots and bounded guarantees](bugs/guarantees-exceed-heap.md) together do not.
- A context grows by 39 characters for each restart of a site after which a counter was incremented, and by 51 for each imported edit. Floors are not pruned through a relay.

## Healing

- The heal [misses its targets](heal-budget.md#targets-and-causes) for time, CPU and p99. No full-size heal under load has had its final comparison.
- The reference run's heal has a p99 of 1.2 s [around the admission](heal-latency.md#the-compilers), of which the nodes' histograms show 250 ms. It is not traced. A later run had 1.5 s, so the change of the compilers' priority is not shown to help.
- Removing 99% of a term of 5 million records once left replication 124 s behind. That was not measured again.
- A purge waits until its partition's catch-up is written back.
- With 64 indexes in a small heap, a [spool's](tag-spool.md) chunk holds about one posting, so each takes a row of the store. That cost is not measured.

## Costs of fixes

- Imports that change every row are [slower](reimporting-exports.md) than in 0.2.0: by 8% to 31% with `--overwrite`, and by 24% to 55% for an edited export. Logging only the changed fields should help.
- Every catch-up counts as a [change of the catalog](catalog-epoch.md), so a site that loses partition 0 between the admission and its first read answers `no_quorum` even if no definition changed.
- A client that abandons a request but keeps its connection cancels nothing, because the wire protocol has no cancel frame.
- The rules by which old log entries replay (`Mutation.Rules`, `isVersion1Admission`, `Version1Rows`) are still in the live classes. They can go only if old directories must upgrade through 0.2.0.

## Dashboard queries

- Two conditions cannot be tied to one object of an array, and date buckets take no time zone.
- The first page on each replica with a filter on indexed fields, or of the `null` group of dates, tests each distinct value. A node's first weekly count of 500,000 timestamps takes about a second.
- A restricted count whose `where` does not fix the token's field reads each matching record. Such a token's feed delivers one deletion for each change of any other record.
- OpenID Connect was tested only against a mock provider.

## Outages

- If a site loses its control majority, other sites show only a link that is down, and cannot name the nodes to start.
- The Ansible playbooks have run only with local connections and a mock of `systemctl`.
- In an upgrade that changes the wire version, the last site needs `site drain --force`, and its clients get `CHANGES_MISSING`.

## Speed

- The reference run misses its targets for CPU, allocation and p99. [The profile is flat](stage-table.md), and the off-heap record store was not built.
- With 256 partitions on a shard, an operation costs [1.5 times](stage-table.md#256-partitions) as much, against 1.25.
- A young generation of 160 MiB shortened pauses by a third on a contended host. Its effect on the p99 is [not measured](stage-table.md#options-that-were-not-adopted).

## Serial steps

- Grants lower the median and the CPU time, but no gain in p99 from them alone is [established](epoch-grants.md#measurements) at 5 x 3 nodes.
- Conflict lists and queries with `Curie-After` [wait for a whole admission](epoch-grants.md#what-remains). So do other queries if it outlasts an epoch.

## Background work

The [measurements](background-disturbances.md#real-processes) miss these targets:

- On nodes of one core at 60% of the capacity, a heal of half the keys failed no request on one machine, and 0.7% on a slower one. Its p99 is about 3x normal during the
  transfer and up to 1.4 s around the admission, against 1.5x. Applying writes takes twice as long by the end of the transfer.
- A refill or a node addition raises the p99 6x to 8x, against 2x. A backup and an index build are near that limit.
- An idle node takes 3.4% to 3.9% of a core, against 2%.

## Node changes

- Index pages, and the first change after a start, [exceed twice the normal p99](node-changes.md#latency-during-changes) while nodes change.

## Failover

- In a [failover](site-availability.md) at about 55% load, other keys' p99 reached 4.3x in one of seven trials. One restart in four delayed its keys for 1.5 s. Neither is profiled.
- A whole site [serves 69%](load-balance.md#measurements) of its warm throughput 20 s after its start, against 80%.

## A node at full size

- At [30 million records](../docs/sizing.md#one-node), a node misses its targets for the p99, the load, exports and backups. The collection of value files has reached a steady state only with 150,000 records.
- A restore has run with only 6 million records, and a refill and an upgrade with 4 million.
- Young collections [stop a full-size node](full-size-node.md#pauses) for 14 ms every 3 to 4 s.
- [Dropping a table with records](full-size-node.md#not-built-dropping-a-table-that-has-records) is not built.

## History, batches and snapshots

- A write with history costs 1.75 times the CPU with three replicas, against 1.4; see [record-history.md](record-history.md). The fetch after a catch-up was not measured on a saturated link.
- A batch of five keys has about 3.0 times a write's p99, and up to 3.5, against 3.
- The exit of a node with 300 MiB of heap was not reproduced, so [the bound on snapshots' buffers](snapshots.md#retained-write-buffers) is not shown to prevent it.

## Cost of applying

- Multi-gets (1.08), the large set (0.94), range pages (0.90), spread edits (0.83) and ordered pages (0.80) miss 0.7 of the CPU of 0.2.0, in one run. Run alone, multi-gets cost 0.87, and their client limits the rate. HTTP costs 1.64 times the binary protocol, against 1.5.
- A peer frame costs about 50 µs and a log commit 200 µs, whatever their size. [traced-tail](traced-tail.md) traces the remaining p99.
- [Loading every miss](reads-from-disk.md) on other threads frees the shards, but takes about 15% more CPU.
- [Read rounds per peer shard](read-barriers.md) removed most messages, but no gain in CPU is established. Each group still sends its own heartbeats.
- Contexts and audit records [miss their CPU targets](read-costs.md#what-remains).
- The high p99 after a load into [warm nodes](heap-and-collector.md#after-a-bulk-load), and one collapse of 4f79e36 to 12,000 operations/s,
  were not reproduced.
- A reader's first chunk of the backlog or of the change feed, and a few other rows, are [read from disk](reads-from-disk.md#reads-whose-keys-are-not-known-in-advance) on the shard's thread.

## Large sites

- 5 x 40 nodes [did not hold the peak](five-sites-of-40.md#what-remains). The [site run](site-run.md) has since found causes, but its script has run only on one machine, and whether two writing sites outlast the measured one is an extrapolation. The comparison after the kills did not finish. 750,000/s was not tried on warm nodes with the fixes.
- A site of 105 nodes collapsed from cold. The [causes that we found](overloaded-large-site.md) are changed, but no site of over 40 nodes has run since.
- The [collapse under overload](bugs/overload-collapses-site.md) is fixed in the simulator, with up to 24 nodes. No site of separate machines has run with that fix. A long overload still ends in a catch-up, which adds load in every site.
- The comparison of 5 x 40 nodes that had not ended after 229 s was [not reproduced](overload-of-simulated-sites.md#slower-machines). In the simulator, `verify` ends after an overload.
- Beside two [extremely slow replicas](bugs/two-slow-replicas-stall-site.md) of one partition, a site's lag still reaches 19 s during their checkpoints.
- Nothing separates two busy partitions of one leader unless its shard is [slow](load-balance.md).
- A page of a rare term still [asks a third of the site](page-fan-out.md), so messages per request [double from 9 to 40 nodes](large-sites.md#cost-by-site-size), and grow another 1.7x to 100.
- With 256 partitions at saturation, remote visibility had a [p99 of up to 1.0 s](stream-cost.md#results). Epochs were shortened afterward, but not measured again on processes.
- Shared counts and directory polls still wait for the running admission. Counts had the worst p99 on 2 x 7 saturated nodes: 206 ms, against 160 for pages.
- The fix for [scrapes that deposed coordinators](large-sites.md#scrapes-deposed-the-coordinators) was tried on one machine only. 5 of the 62 changes at 5 x 40 had another cause.
- Each batch of a scan lists all unmerged keys of its partition's admission, so [its cost grows with the lag](feedback-loops.md#other-costs-of-that-kind).
- With several processes, `curie bench` checks the 256 hottest cases only weakly.

## Checks on separate machines

- The heal under load has not run to its end on five sites.
