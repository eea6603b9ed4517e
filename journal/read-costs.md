# What a read spends on its context and its audit record

## Problem

In a profile of the registry workload, contexts and signatures took 9.3 of 353 µs and 6.4 KB per operation, and authorization with the audit log 8.1 µs. The targets were 4 and 3 µs. Neither is met.

The figures below are one thread's CPU in a warm loop on a busy machine: the best of ten or more rounds, in each of three alternating runs. A server's caches are colder, and no cluster was profiled again.

## Contexts

The records are the 2 KB cases of `RecordBenchmark` after 30 edits. Their tokens have 760 bytes, and were identical before and after.

| Part of a read | µs before | µs after | KB before | KB after |
| --- | --- | --- | --- | --- |
| Parse and render | 4.3, 4.6, 4.6 | 4.5, 4.9, 4.3 | 8.1 | 8.0 |
| Compute the context | 6.7, 5.4, 6.6 | 5.5, 4.9, 4.3 | 6.3 | 3.4 |
| Sign it | 3.7, 3.3, 3.2 | 3.5, 3.4, 3.5 | 6.0 | 2.7 |

- **Omit it.** The context is two thirds of that work, so a reader that will not write can do without it: `omit_context`, or `Table.withoutContext`. Such a read does only the first row.
  Its context is empty, not absent. A program that passed an absent one on would write without a context, which overwrites in a table with `require_context: false`; an empty one is refused.
  The binary requests get second tags, so their existing bytes keep their meaning, and an older server refuses the new ones.
- **Decode once.** The summary, the counters and the fingerprints each decoded the entries of sets, maps and counters. A segment now keeps them. The oldest sequences take one pass instead of a vector per stamp.
- **Reuse the signer's buffer.** That halved its allocation, and gained no measurable time. SipHash takes 1.1 µs, the encoding about as long, and AES half of that.

## Audit records

The events are 80% gets, 10% pages of 100 keys, and 10% pages of two. The shard's thread no longer copies a page's keys, or scans them twice: 0.24 to 0.28 µs and about 530 bytes per event fell to
0.17 to 0.19 µs and about 230 bytes. A running write is now an element of a list instead of an entry in two hash maps, and a call classifies its request once; those two were not measured.

| Attempt on the log's thread | µs per event | Outcome |
| --- | --- | --- |
| Unchanged | 2.6 to 3.0 | |
| Format each distinct credential, client, operation and result once per batch | 2.6 to 2.7 with two clients; 3.6 with 499 | Reverted, since a real registry has many clients. It is the commit "Format each subject of audit events once per batch". |

The guess that those members were the main cost was wrong. The rest is the keys, of which an event has eleven on average, and the compression.

## What remains

- Digests are not incremental for small records. The state digest and the fingerprints each hash all values, which is a quarter of computing a context. One pass could serve both, and a cached record could keep its entries' hashes.
- A token has two fingerprints for each register. With fewer, the MAC and the cipher would have less to do, but that needs a new token version.
- Binary audit records would save only the part that the reverted attempt addressed, and would end `zstdcat | grep`. A faster compression level is untried; it would shorten the retention.

## Tests

`CommandsTest.readWithoutContextCannotBeUsedForAWrite` and `AuditLogTest`.
