# Pages missed or repeated a key whose indexed values changed

- **Found by** an independent review of the manual's promises. A tester later got 596 to 602 of 600 keys from single filtered pages, while the index's second field was rewritten.
- **Symptoms:** A key that matched throughout a query was missing, or listed twice, with no sign of it. Any query that does not fix every field of its index by equality
  was affected: a prefix, a range, an `in` or no condition, in any order, and one page too if it took several rounds. Scans, exports and conflict lists go by key, and were not.
- **Cause:** A cursor is a term and a key, and a write can move a key's first matching term across it.
- **Fix:** A query lists each key under the term of its oldest matching version since the query reached its partition. The cursor holds that **baseline** for each
  partition, as a position of the change feed, which all replicas share. Each replica keeps a `TermHistory` of changed postings, and a page undoes
  a key's changes back to the baseline. The newest changes are also on the heap, so a short query reads no more than before.
  - Replicas merge an admission's keys in different orders. So all its changes have the admission's position, and a baseline during the merge precedes all of them.
  - A catch-up records its tagged postings while it is prepared, and publishes them with one position.
  - Changes are [appended to a log](../term-history-log.md), which replaced sorted segments that were merged in steps. The first version wrote two rows per change, which raised an update's
    store writes from 2.8 to 4.8 and overloaded `SlowNodeTest`.
  - Another site never had the same versions, so it refuses the cursor. Both releases told clients to restart paged calls after a failover.
  - The rows are part of checkpoints and Raft snapshots. An erasure's purge and a dropped index delete theirs. A replica that lacks the history passes the request on.
- **Options not built:**

  | Option | Why not |
  | --- | --- |
  | Unordered pages by key | Each page would visit every term of the range, and ordered queries stay wrong. |
  | One epoch as the baseline | It is not exact, so a query after a write would sort the key by its old value. |
  | A snapshot for each query | It is lost with its node, and holds up purges for a client that may never return. |
  | The change feed alone | It names the changed keys, but not whether they were before the cursor. |

- **What remains:** Earlier releases promised that a cursor does not expire, and that each key is listed once. No bounded history keeps both promises. Take two runs that reach the
  same cursor and later the same terms. In one, key A was before the cursor and B after it; in the other, the reverse. Once the moves are forgotten, the
  runs have the same state and cursor, and need different answers. Telling all such runs apart takes a bit per key for every cursor that was ever issued, in the cursor or in the store.
  For the same reason a replica cannot tell whether any key crossed the cursor, so a refusal expires every old cursor of a busy index, also where no matching key moved.
  Such a [cursor expires](../expiring-cursors.md). Release 0.2.0 instead returned a page that reported `indexing`.
  - A rebuild, a rollback or an index build loses the history in the same way.
  - [Overflowing records](moved-overflowing-record.md) have limits of their own.
- **Cost:** About 4 bytes of cursor per partition, and [the log](../term-history-log.md), to which a creation or a delete adds nothing. A page of an old query takes a snapshot, and searches for each key's changes.
  A [filter](old-cursor-times-out.md) spares most of those searches for keys that are not on the page.
- **Test:** `MovedKeyTest`, `TermHistoryTest`, `QueryModelTest.keyThatMatchesThroughoutIsListedOnce`, `CurieClientTest.iteratorRepeatsQueryWhoseCursorIsRefused`.
