# Record history and revert

## Problem

A registry must say who changed a case, and must be able to undo a wrong batch. The audit log has neither fields nor values, and is spread over all nodes.
The documented undo imported a copy from a backup, and destroyed 100 of 100 correct edits; its copy kept serving an erased patient.

## Where the entries live

| Option | Verdict |
| --- | --- |
| Derive them from the change feed | The feed has only keys, and a catch-up turns six hours of writes into one row, so the sites would differ |
| Derive them in each site from the record's delta | "From what" would be the receiver's value, which differs between sites |
| A set inside the record, or one companion record per key | Erasure and catch-up come free, but a hot key grows without bound, and each write reads its whole history |
| One ordinary record per write, with a dot of its own | Everything comes free, but a heal then grows with the writes: six hours at the peak are 3.2 billion rows beside 30 million keys, and the change index overflows |
| Publish the entries later, as ordinary writes of their site | Until then they are in no backup and no other site, so a lost site loses the history of writes that have arrived |
| **One row per write that looks like a record, and that catch-ups skip** | Chosen |

The write's site computes the entry once, as one more delta under the record's own key (`RecordedWrite`). The stream, its read barriers, the change index and the purge of the
backlog therefore need no new case. The admission passes that delta to `HistoryLog` instead of the record. The row is a one-entry `CrdtRecord` in the table
`_history.TABLE`, so refills, full backups, salvages, the scrub, `verify` and the purge handle it as they handle records.

We first put the hook into the merge of a key. Replicas merge keys in different orders, and the row's key must enter the change feed for incremental backups, so it moved to the admission.

One exception remained: a salvage took a row that it lacked for a removed record, and the receiver refused its chunk as malformed (1 of 150 seeds). A salvage now only adds history rows.

A row's id starts with the sum of its partition's applied sequences, which rises along each causal chain. The stream's rank would do too, but a local write and a restore do not have it.
The id has the original actor and some bits of the time, so it survives the renaming of a rejoin, and two branches of a rolled-back site do not collide.

## After a catch-up

"History never delays the records" needs a causal context of its own. The admission of a catch-up notes a gap per actor, and the leader pulls it from another site's leader.
A second kind of catch-up was the alternative. It would hold a pin, and so block purges and the next catch-up of records, for as long as the history takes.

- The pull reads an index by `(day of expiry, actor, sequence)`. The same index expires rows by prefix. Ordered by dot alone, one row from a wrong clock or a longer retention would block all later ones.
- A shard's requests to one site [share a window](bugs/history-fetch-stalls-stream.md) that follows the queueing delay, so that streams keep the link.
- If no site is complete, as after the loss of the origin or a restore of all sites, each takes the union of all others. The entries that nobody has are then lost. Keeping the gap open for good would make `complete` useless.
  We first did that at once. In 1 of 150 seeds, a salvage then brought three of the lost entries to one site, after the others had closed their gaps. The union now waits for the origin's retirement.
  A site that had just restored those writes was at first exempt, so that a restored cluster needed no retirement. But a backup or salvage can have a gap itself. In seed 10002767 at 05326656, one site's salvage brought a second site's writes
  without seven entries, and the gap was given up. The second site's rejoin then added them only to itself. The exemption is gone; the runbook retires the former incarnations anyway. That alone left the other sites of a restored cluster without any history until then, so the sites now take the union twice: at once, and to end the gap after the retirement. A source answers the second only once it
  knows of the retirement, because it adds no restored row afterward.
  The ranges that were given up are remembered, reported and pulled from each new incarnation; see [that bug](bugs/lost-history-is-reported-as-complete.md).
- A backup's row is always sent in full. An incremental backup normally names only the ids that its parent's sequences cover, but a parent with a gap lacks those rows, and the chain would fail its digest.
  So an incremental backup that must read a whole partition repeats that partition's history.

## Erasure and expiry

An erasure deletes the key's range in one step. A streamed entry always comes with a delta of its record, whose merge finds the erasure and deletes the range again. Pulled and restored entries check the record.
The purge first missed rows of 1 KiB or more: it selected a value file by the erased record's own short row, and a deleted history row has none. An independent test found the name in a file after `purged`;
ours had passed, because no checkpoint preceded its erasure. The purge now maps each key of a value file to its record's.
A catch-up's erasures become visible only at its admission, so their keys are marked until then.

Expiry is a logged command, so the scrub sees equal replicas. Sites expire at different moments, so `verify` skips the rows whose day ends within the hour. Replicated deletes would be exact, but would double the deltas again.
A leader needs another site's `as_of` to have passed the day too, so one wrong clock removes nothing.

## Restricted tokens

Our first idea was to check only the present record. A regional token could then create a deleted key of another region, and read the former case in the delete's entry.
An entry does not store the fields of every possible `where`, so the reader proves them: a value within the limit that is still present was present for each write that observed it.

The walk continues from the value that a write replaced. We first accepted each older write that had observed that value. The simulator failed 5 of the first 40 seeds: another site had concurrently
moved the record out, and its later writes had observed the value too. An anchor now also carries what the replacing site had applied.

A cursor had the same flaw, which seed 9310063 found at 45ccabb2. Its anchors said that the record has the value now, but another site's writes can merge between two pages, and sort after the cursor.
The next page then showed writes that were made outside the `where`. Such an anchor now carries what the replica had applied at its page.

## Revert

| Option | Verdict |
| --- | --- |
| The client reads the history, and sends ordinary updates | A restored value gets a new time, and is displayed in place of an edit that races in another site. Two sites subtract an increment twice. |
| Each replica reads the history when it applies the command | Atomic, but it waits for the disk in the log's apply, and freezes the whole algorithm for log replay |
| **A replica plans on a snapshot, and the leader logs the plan with a hash of the slots that it depends on** | Chosen. A dry run is the same plan. An edit in between gives a new plan. |

Matching the job's dots in the record is not enough: an unset leaves none, and a repetition would undo a later unset. So later entries decide, and the revert's own entry says which writes it has undone.
A property test found one more case in 3,000 seeds: a later `set` of a whole object over an absent field clears nothing, and must still block the restoration of a member.

An independent test then ran one job in two sites of a split, which our property tests had not. Both sites unset a counter of 100, and the revert added up both differences to 200.
The planner now takes the union of the runs that the resets have observed. The same test found a record that both sites had created, of which the revert kept one half.
A property test with a concurrent job found three more such cases in 3,000 seeds, such as a counter left at 0 and an empty record that vanished.

Another independent test reverted one job after another in two sites at once. Each site restored every hidden copy of a value, so the copies doubled: after 14 jobs a record of one field had 395 KB, and a revert took 5 s.
The planner now restores one of the writes that have the same entries and time. Comparing single values would have split concurrent objects that share a member. Our test of that found a second bug:
two adds of one set element gave a delta with a repeated key, and the revert threw. An element is now restored once.

That planner undid one write after another, in the order of their ids, and skipped those that an earlier revert's site had received. Independent testers then showed about twenty wrong results with that one cause.
It was replaced by the specification in docs/history.md: `JobHistory` says which entries are the job's and which writes are blocked, and the planner computes each slot's target and plans the difference.
`RevertPropertyTest` compares it with `RevertModel`, and with the record before the job. The files in bugs/ whose names start with `revert-` have the single cases.

- An earlier revert matters in one way only. An entry that it has copied is replaced by its copy, or a repetition would restore a second object beside the first.
- A repetition does not remove a restored value whose blocking write arrived later. It is a foreign value, and a user may have seen it.
- A restored value gets a dot of the reverting site, so the values with the same millisecond are [written again](bugs/revert-changes-event-times.md) too.
- A removal leaves what a concurrent form has read, but a revert does not. So a revert also [lists the writes that it cancels](bugs/form-base-keeps-reverted-write.md).

## Cost

The target for a write with history was 1.4 times the CPU. **It is met only with one replica.** We ran `curie bench --workload registry --mix write` in a closed loop of 200, on tables
with and without history in turn, for 12 s each. All nodes and the client shared three cores of a busy machine, so the JIT was not fully warm in the larger cluster.

| Cluster | Server CPU per write, without; with | Ratio | Allocation | Store writes | Bytes to peers |
| --- | --- | --- | --- | --- | --- |
| 2 sites of 1 node | 95, 99 µs; 133, 130, 138 µs | 1.38 | 24; 70 kB | 2.7; 8.1 | 0.16; 0.32 kB |
| 2 sites of 3 nodes | 247, 258 µs; 450, 405 µs | 1.7 | 57; 189 kB | 8.7; 22 | 1.6; 3.0 kB |

We repeated the second row at 0.3.0's code, on three cores that the six nodes and the client shared, with 3,000 records and 100 s of warm-up. One remedy has been tried since:

| | Without history | With history | With the shard's buffers reused |
| --- | --- | --- | --- |
| Allocation per write | 57 kB | 188 kB | 135 kB |
| Server CPU per write | 240, 244 µs | Not measured in that cluster | 431, 415 µs |

So the ratio is **1.75, and the target is missed**. Before the change, another cluster gave 362 and 562 µs, which is 1.55, but its JIT was less warm. The CPU gain of the reuse is therefore not shown.
A pair of runs with the profiler had 284 and 471 µs. These parts of the 187 µs between them are inclusive samples:

| Part | µs |
| --- | --- |
| Checkpoints of 19.8 instead of 8.4 store writes | 32 |
| RocksDB's flushes and compactions, and the collector of value files | 44 |
| Computing the entry in the three replicas of its site | 28 |
| Adding the row, its index row and its feed entry in all six replicas | 27 |
| Garbage collection | 14 |

Without history, the writes to a hot record merge in the cache and hardly reach the disk. With history, each one is a new row in six replicas, so the rows and the store's work on them alone add 103 µs, and the target allows 114 in all. Two remedies remain untried:

- One index row and one feed entry for a run of sequences would remove up to two of the three store writes. It changes the stored layout and the pull.
- Computing the effect after the real apply would save the second apply. With the reused buffers, that is a smaller gain than we first thought.

For tables without history, `StreamCostBenchmark 3 12 15000` allocated 41,045 bytes per request before the feature and 41,261 after it (means of three runs, +0.5%).
Its CPU time varied from 161 to 226 µs, which hides any difference.

In two new sites of one node on those cores, `curie import` changed one field of 50,000 small records in 10.7 s. The dry run of its revert took 5.5 s, the revert 11.2 s, and a repetition 6.2 s.

## Simulation

Of 340 seeds with history, two failed because of it, as told above. Four others failed the check of availability after the faults, with a change feed, a snapshot read and two batches.
The mutations `history-follows-catch-up` and `erasure-removes-history` fail seeds 1 and 3.
