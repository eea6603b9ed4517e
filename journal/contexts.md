# What a context names

## Problem

A write with a context must fail with `site_behind` in a site that lacks a change that the read observed. It should succeed in a site
that lacks only changes to other records, or a client could not move to another site during a split.

The first context was the record's frontier: each actor's last dot that changed the record. But a delete removes the frontier with the
record. After a re-creation, or when a concurrent edit arrived later, the context no longer named the delete. A site without the delete
accepted it, removed the newer values, and displayed the deleted ones until the delete arrived. The simulator found this, and the first
response was wrong: the behavior was documented and the checker was relaxed. It then failed again, on a counter that was too high.

## Options

Only the last was built.

| Option | Misses a delete | Refuses a usable context | Cost |
| --- | --- | --- | --- |
| The partition's whole vector | No | After any write to the partition during a split | None; records need no frontier |
| That vector, or else an equal digest of the entries that it covers | No | If the second site also changed the record | The same, but multi-get uses the frontier too |
| A vector of deletes for each hash bucket of keys | No | After a delete of another key in the bucket | Replicated state for each partition |
| A tombstone with the frontier, until all sites have the delete | No | No | A second write for each delete, and a collector |
| The frontier, the partition's vector and each actor's oldest dot in the record | No | No | Two more vectors in a context; nothing stored |

Deletes have since got [a tombstone for another reason](tombstones.md). Contexts do not use it.

## Decision

A partition applies each actor's deltas in order, so a delete that empties a record removes a *prefix* of each actor's dots. A dot that the
reader's partition had applied, and that is older than its actor's oldest dot in the record, was therefore removed. A site that still holds
an entry with such a dot is behind. Floors are exempt, because sites prune them at different times.

A site that covers the partition's vector skips the test, so only a write that crosses sites within the replication lag scans the record.
A large record keeps its oldest dots as a lower bound that an edit does not raise, so reading a context does not scan it either.

A site that has neither the deleted write nor its delete accepts the context. It holds nothing that the write could treat differently.

A property test states the rule: if a site accepts a context, then merging the reader's record into it changes nothing.

## Contexts across a rollback

A site that is restored from disk images reuses dots. A context from the lost branch then covered writes of the new one, and the
reverse in the other sites, so a delete, `unset` or `set` removed a value that nobody had read. The simulator hid this by forgetting its
contexts at each rollback. It now uses them on both branches: 23 of 40 seeds with rollbacks failed before the fix, and none after it.

| Option | Result |
| --- | --- |
| Compare the fingerprints of the observed values | Existed for `set` with safe writes. A delete or a projected read has none for the other fields. |
| Refuse contexts from before the last restart of all replicas | Not built. A power failure would void every open form, and other sites see no restart. |
| Name the branch of the partition's last dots | Not built. It refuses a context although its record is the same on both branches. |
| **Name the [branch](ending-incarnations.md#finding-the-fork) of each dot of the frontier** | Chosen. 8 bytes and one lookup of a cached record per actor. |

Equal branch ids prove that both copies have the same deltas up to that dot. A mismatch is `precondition_failed`, because unlike
`site_behind` it never ends. Two things name no branch and are accepted: a context or version of 0.1.0, and a dot that is older than its
partition's last 128 leaders.

A read at first fetched each actor's history record. It now does so only for a dot that is newer than any it has looked up. A write's check still
reads the record, because the replicas' caches may differ in the branches that the record has dropped.

## Entity tags across a rollback

A tag was the digest of the entries' ids, so `If-Match` passed when both branches had written one field once. Converged sites must give equal tags.

| Option | Result |
| --- | --- |
| Add the frontier's branch ids, which the context has anyway | Not built. Converged sites may have different frontiers. |
| Add the branch of each actor's newest visible dot | Not built. It scans a large record, and changes the tag after 128 leaders. |
| Add the timestamps | Not built. A clock would decide safety. |
| Put the values into the stored digest | Not built. It costs every write, and changes the record format. |
| **Add a hash of the keys and values at the read** | Chosen. A large record caches the sum, and its edits update it from the changed range. |

`RecordBenchmark` rendered and signed its three kinds of record in 7.2, 9.8 and 17.7 µs before, and in 8.0, 9.4 and 17.1 µs after. These are means of two
alternating runs on a busy machine, where runs of one build differed by up to 19%.

## Versions across a rollback

A version was a vector of epochs, and a rolled-back site reuses their numbers.

| Option | Result |
| --- | --- |
| Add the id of the epoch's coordinator term | Not built. The fork lies inside an epoch, whose lost writes have the same term as its kept ones. |
| Also refuse the last epoch before each restart of the site | Not built. A power failure would void valid versions for good. |
| Name the last delta of every partition | Not built. No node knows them, and they take kilobytes. |
| **Name the last local delta of the version's own partition, with its branch** | Chosen. About 17 bytes, and the lookup that contexts use. |

Other actors need no branch: a site that has admitted the issuer's epoch has the same branches of all that the epoch covers. After the epochs, the gateway asks one
replica of that partition. Applied deltas are committed, so only a refusal needs a read barrier. The refusal is `site_behind`, on which clients of 0.1.0 already give a version up.
A version's MAC is now computed once per write of its partition, and no longer once per epoch.

A newer version from a partition that lost nothing does not reveal an older write's loss. The Java client therefore carries its last write's version as well as the newest.

The simulator's clients had discarded their versions at a rollback, exchanged none with a rolled-back site, and waited 4 s for requests in flight. All three exceptions are removed.
