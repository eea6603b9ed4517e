# Safe writes, forms and discards

## Problem

The merge lost no concurrent edit, but ordinary use did, in three ways:

1. Site 0 reads `lab=pending`, site 1 sets `positive`, and after the heal site 0 saves `negative` without a context. The site had
   observed `positive`, although the user had not, so it vanished with no conflict.
2. With a context, saving a whole form rewrote every field. A stale `status` was displayed over the newer one, a removed phone number
   returned, and sets and counters became registers, because JSON shows them as arrays and numbers.
3. Resolving a conflict by writing the chosen value had the same effects inside an object.

## Refusing a blind overwrite

`require_context` refused every write without a context, creates and increments included, so it could not be the default. It now
refuses only a write that removes an entry which it does not add again. That depends on the record, so it is decided when the log is
applied. The gateway logs the table's rule with each mutation, under new tags; the old tags replay to the same bytes as before.

An `ETag` could have been the context. It is the 8-byte digest of the record's entry ids instead: it fits any proxy's header limit, and
is the same in all converged sites. Dots repeat across partitions, so it is mixed with a hash of the key.

## Telling a stale input from a changed one

A record keeps no replaced values, so the server cannot know what a read showed. Only the last option was built.

| Option | Drawback |
| --- | --- |
| Each client compares | Every application must implement it, and JSON does not show the types |
| The request carries the original values too | Doubles the request, and `set` of a whole form stays unsafe |
| The record keeps old values | Unbounded, because a context never expires; keeps removed patient data |
| The context carries a 64-bit fingerprint of each displayed value | Every read pays |

Rendering a record and signing its context, in three alternating runs on a busy machine:

| Record | Before | With fingerprints | Context before, after |
| --- | --- | --- | --- |
| 24 fields, a small set and a counter | 1.8 to 2.1 µs | 3.0 to 3.4 µs | 61 B, 314 B |
| 2,000 fields | 84 to 122 µs | 168 to 194 µs | 61 B, 16 KB |
| A set of 100,000 | 8 to 16 ms | 20 to 23 ms | 61 B, 290 B |

- A collision drops an edit silently, so 32 bits were too few.
- A context appears in the URL of a delete, and `positive` is easy to test against a hash. So contexts are now encrypted.
- A request line has 64 KiB, so a context has at most 4,096 fingerprints. Beyond that it keeps one digest per set, or nothing, and the
  observed entries that remain stand in for the rest. An input that they cannot classify gets 412, never a guess.
- The context of a read with `fields` covers the whole record, so a blank input for an unread field erased it. A form or `set` now replaces only
  a field that has a fingerprint.
- `set` of a changed object still writes it whole, so that two concurrent addresses are not mixed. `form` compares members. `form`
  also leaves an unchanged field's conflict alone, which `set` resolves. `set` at first skipped an unchanged value too, which [lost edits](bugs/equal-set-dropped.md).
- A whole object can now increment a counter under its marker's dot. Hiding a losing object would have hidden that site's whole
  total, so sets and counters belong to all objects of a conflict.

## Discarding values

The ids follow the end of a record's body, where a 0.1.0 client ignores them.

A discard that only removes is wrong: if one site keeps `x` and another keeps `y`, the merge has neither.

| Option | Drawback |
| --- | --- |
| Always write the kept value again | Undoes a concurrent removal, and doubles a counter |
| Store a hidden copy that appears only after opposite choices | A new kind of entry, with patient data that outlives a delete and needs pruning |
| Rank the values; renew the kept one only if the first is discarded (until commit 19aaace8) | Of two opposite choices, the one for the hidden value won, with no new conflict. A map kept against a counter lost its own counters. |
| The same, but always renew a register or whole object (commit dddcee7) | Opposite choices conflicted again, but a value that a concurrent write had replaced came back. 27 of 60 simulator seeds reported that, so it was reverted. |
| Remove nothing; add an entry that suppresses the discarded ones (chosen) | A discarded value stays stored until its field is replaced or removed |

No scheme that removes the originals can work. A join must tell "removed by an opposite discard" from "removed by an `unset`", and absence looks the same for both.

A resolution entry holds the record's frontier and the dots that it discards. An entry is suppressed while every resolution of its field that observed it discards it.
Suppressed entries are kept in the record's header, so rendering, indexes and forms did not change, and other records pay one flag test.

- We considered restoring values only after *mutually* opposite choices. Three sites that each saw two of three values could then discard all three.
  The price of the simpler rule: if two sites discard different values of three, all three are listed again.
- A resolution supersedes all that its site has, whatever its context. Otherwise the first of two discards from one page would keep what the second names.
  It does so by its vector, not by clearing them: a delta has one vector for all its prefixes, and raising it would remove unobserved values of other fields.
- A resolution is dropped when nothing that it observed remains. Dropping it only once the record is empty depends on the delivery order.
- A counter's floor cannot be taken back, since a run keeps only the highest. So a resolution carries its floors, and one takes effect only if all observers discard the run.
  A concurrent increment still survives alone.
- Suppressed values are not pruned once all sites have the resolution: a retired site may rejoin with the opposite choice.
  If a delete saw only the kept value, the record at first became absent with the discarded one inside. No scan found it, so even a table's drop left the value in every
  later backup. Such a record is now empty and `deleted_concurrently`, as after a `keep` and a delete.

In 9,000 random histories, two resolutions left exactly the kept values, and deltas and joins converged. The simulator's discards now keep hidden values too.

An id ends with a checksum of the value, and a discard gets 412 if every remaining value is named or equals a named one.

An id first hashed the value's dot. A rejoin renames that, so an older id named nothing, or the value to which the other branch had given the same dot.
It now hashes the timestamp too, and treats an actor and its salvage actor alike. An id whose value was written again before the context's read gets 412.

`keep` in one site and a delete in another left only an existence entry, which looked like a record that was created empty. The entry
of a `keep` now records that it confirmed fields, so the record is listed as deleted concurrently again.

## Latency

Median milliseconds on a busy machine, with two local sites of three nodes. Each form changed one field and added one element.

| Record | Read: Java, HTTP | Form: Java, HTTP | Discard: Java, HTTP |
| --- | --- | --- | --- |
| 24 fields, a set of under 1,000 | 1.2, 2.7 | 3.8, 7.4 | 3.2, 5.6 |
| 2,000 fields | 2.2, 3.1 | 5.2, 7.0 | 4.4, 4.5 |
| 50,000 fields | 14, 43 | 34, 184 | 4.5, 6.2 |
| A set of 100,000 | 34, 36 | 155, 136 | 6.1, 6.7 |

`bin/curie update --form` took 1.5 to 2.4 s. Java sends only the inputs that differ. The large set was slow through every interface,
from a binary search for each element in both directions. Merging the sorted lists then cut its evaluation from 62 to 107 ms down to 24
to 34 ms.

## Writing on after a site fails

The Java client asked the failover site for the last version that it had seen. If that existed only in the dead site, every request
failed with `site_behind`, which also counted as an outage, so the client alternated between the sites. Causal order is promised only
within a site. The client now waits once, reports `CHANGES_MISSING`, and goes on.

A synchronous caller then still stood for 15 s, because its write of unknown outcome was retried until the request timeout. That write
now ends at the failover. After a cut and a kill, writing resumed in 8.9 s: the failover delay of 5 s, and one wait of 3 s for the version.

A write with the application's own idempotency key still goes only to the first site. It may repeat a write of another process, which
no other site would recognize.

## In the simulator

The random runs at first used only a table without safe writes. Now half of them have safe writes. There, 70% of the writes without a
context send `overwrite`, and the checker lets the others remove nothing but an equal value. 104 seeds found no fault. With the check for
`context_required` removed, 5 of 10 seeds fail.

A refusal must in turn be explained by a value that the site may have held: one that no certainly applied write had removed. `curie check` sends stale
forms, discards and writes without a context to a table with the default settings, and translates each into the edits that it must make.
