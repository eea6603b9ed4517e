# Access by record, hidden fields and single sign-on

## Problem

A token reached whole tables. A table per region enforced regional access, but split national searches and counts. An application that filtered for itself
had to get conflicts, counts, cursors and feeds right, and the audit log named only the application.

Only the chosen options were built; the others were compared by reasoning.

## Where a read is restricted

| Option | Verdict |
| --- | --- |
| The gateway filters responses | It must decode every body and receive every skipped record. Pages of keys and counts have nothing to filter by. |
| The gateway adds a `filter` | A filter sees displayed values, or with `include_conflicts` changes the meaning of the caller's conditions. Scans and gets have none. |
| A member in each replica request | A byte on the main job's path, and a new request is open until someone remembers it. |
| **A wrapper around replica requests** | Chosen. A view of `SiteClient` adds it, and `RecordRenderer` is the one place where a record becomes a response. |

There are three lists that refuse by default: `AccessPolicy` for clients' requests, `ReplicaServer` for wrapped ones, and `SiteClient.calls`, which throws for a restricted view.
An unrestricted request pays a few tests of an empty list, and its messages and log entries are unchanged.

## Writes

A read before the write would race with a move of the record, so the restriction is logged with the write and evaluated with it. Checking the edits' text fails for forms, discards and stale
contexts. So the evaluator applies the delta to a copy and compares the limited fields' values before and after. That applies each restricted write twice.

## What else revealed values

| Channel | Remedy |
| --- | --- |
| A cursor was signed but readable, and names the last skipped record. | AES-GCM, padded, with a key per restriction |
| A filtered page ended after 4,096 records. By moving a range's bound, a caller could find the 4,096th value, and so every value. | A restricted page ends after a second. |
| The same, with a count's limit of a million | That limit is random, from one to two million. |
| An `ETag` is an unkeyed hash of all values, so a guess could be tested offline. | It covers the visible entries and the frontier. Masking it with a constant per record was rejected: the difference of two tags removes the mask. |
| A context's length shows hidden fields, set elements and counters. | The read is a projection, and hidden counters are removed. |
| A delete after a partial read gets 412 only if a hidden value exists. | Tokens with hidden fields cannot delete or import. |
| Filling a record to 4 MiB measures its hidden values to the byte. | The visible fields have their own limit of 2 MiB. |
| Missed at first, and found by an independent tester: a multi-get's limit of 64 MiB counts whole records, so padding it measured hidden values and other records to the byte. Previews and filtered pages had such limits too. | Those limits are random, or a time. |
| An index's order shows its later fields. | An index with a hidden field is refused whole. |
| `type_mismatch` and 412 describe another region's record. | Access is checked first. |

## The feed

It lists keys and knows no earlier values, so it cannot tell a record that left a region from one that never was there. Omitting both leaves a moved patient in the clinic's copy. Deleting both by key
shows all keys of the table. So changes are keyed by a MAC, and a consumer that follows the ordinary rules keeps a right copy. A regional consumer still receives one small deletion for each change of the whole table.

## Single sign-on

A group's permissions are an ordinary credential whose hash no token has. Revocation, the catalog epoch and the suspension after a restore therefore needed no new code. The issuer is in the node's
configuration, so no token can make a node fetch a URL. Keys in the catalog would reach a node that has never seen the provider, but a backup would then restore withdrawn keys.
Nimbus JOSE+JWT verifies the tokens. Its own key cache lives in memory, so a restart during an outage would have locked everyone out.
