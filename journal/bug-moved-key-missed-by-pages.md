# Pages missed or repeated a key whose indexed values changed

- **Found by** an independent review of the manual's promises. A tester later got 596 to 602 of 600 keys from single filtered pages, while the index's second field was rewritten.
- **Symptoms:** A key that matched throughout a query was missing, or listed twice, with no sign of it. Any query that does not fix every field of its index by equality
  was affected: a prefix, a range, an `in` or no condition, in any order, and one page too if it took several rounds. Scans, exports and conflict lists go by key, and were not.
- **Cause:** A cursor is a term and a key, and a write can move a key's first matching term across it.
- **Fix:** A query lists each key under the term of its oldest matching version since the query reached its partition. The cursor holds that **baseline** for each
  partition, as a position of the change feed, which all replicas share. Each replica keeps a `TermHistory` of changed postings, by record and by term, and a page undoes
  a key's changes back to the baseline. The newest changes are also on the heap, so a short query reads no more than before.
  - Replicas merge an admission's keys in different orders. So all its changes have the admission's position, and a baseline during the merge precedes all of them.
  - A catch-up records its tagged postings while it is prepared, and publishes them with one position.
  - The rows are part of checkpoints and Raft snapshots. An erasure and a dropped index delete theirs. A replica that lacks the history passes the request on.
- **Options not built:**

  | Option | Why not |
  | --- | --- |
  | Unordered pages by key | Each page would visit every term of the range, and ordered queries stay wrong. |
  | One epoch as the baseline | It is not exact, so a query after a write would sort the key by its old value. |
  | A snapshot for each query | It is lost with its node, and holds up purges for a client that may never return. |
  | The change feed alone | It names the changed keys, but not whether they were before the cursor. |

- **What remains:** A cursor never expires, but storage is finite. Once a move is forgotten, a key that moved from before the cursor and one that moved from after it leave
  the same state and cursor, and need different answers. The same holds in another site, which never had the same versions. Such a page reports `indexing`, and still lists
  unchanged keys once. So does an ordered query that needs former terms of an overflowing record, which has no postings for them. The Java iterator then repeats the
  query and skips the keys that it has returned, the console shows a notice, and `curie query` exits with 1.
- **Cost:** Two more rows for each changed posting, none for a creation or a delete; up to about 20 MiB of disk per partition, plus 64 MiB after a catch-up; up to 16 MiB of heap per shard; about 4 bytes
  of cursor per partition. A page of an old query takes a snapshot, and seeks each key in the history.
- **Test:** `MovedKeyTest`, `QueryModelTest.keyThatMatchesThroughoutIsListedOnce`, `CurieClientTest.iteratorRepeatsQueryThatMayHaveMissedAKey`.
