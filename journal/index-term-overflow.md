# Records with too many index terms

## Problem

An index on two sets has a posting for each pair: 400 million for two sets of 20,000. A term can be as long as a record.
A merge can produce either and must not be refused, and answers must stay exact.

## Options

These were compared by reasoning; only the last was built.

| Option | Fault |
| --- | --- |
| Refuse the write | Concurrent writes, or an index defined later, get there anyway. |
| Truncate, or keep the first N terms | Wrong answers. |
| Prefix and hash of a long value | Equality is right, but ranges, order and groups are not; no help for the cross product. |
| One overflow posting, and test the record at query time (chosen) | Every query of the index reads each such record. |

A filter constrains each field separately, so the first matching term and the groups follow from each field's values
without the product. Set elements are stored in term order, so a condition on a large set is a seek. The limits (1,024
terms, 8 KiB each, 256 KiB in all) also bound the work that a write does for an index.

Testing all overflow records in one task would have stalled the shard, and with it its Raft groups. Returning them under
the overflow term, as a resumable last part of the query, was rejected: a record that starts or stops overflowing between
two pages would be repeated or missed although its matching terms stayed the same. A page that exhausts its step budget
continues on a snapshot instead, as a long count does.

## Skipping extraction

Extraction costs 0.6 to 0.8 µs per index and record version, and most edits change no indexed field. `apply` leaves in
its result a 64-bit mask of the hashed top-level names that the delta touched, with a token of the predecessor. An index
whose own mask is disjoint skips extraction in constant time. Any other pair of records counts as changed.
