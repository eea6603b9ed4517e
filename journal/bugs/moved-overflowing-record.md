# An ordered query missed or repeated a changed overflowing record

- **Found by** the developer of the [term history](moved-key-missed-by-pages.md).
- **Symptom:** If a record beyond the limits of postings changed during an ordered query, it could be missed or listed twice. The page reported `indexing`, as it did after any catch-up.
- **Cause:** Such a record has one posting without a term, so the history could not tell where earlier pages had sorted it.
- **Fix:** The history keeps the values that a write removes from and adds to each indexed field (`OverflowValues`), and a page undoes them. Of a catch-up's entries for such a record, the last one counts.
  A copy of all values for each write was rejected: a few additions to a large set would evict the history of all other keys.
- **What remains:** The [cursor expires](../expiring-cursors.md) if a page needs a change of over 256 KiB, or a changed record with over 10,000 values in one field.
  Without the first limit, two rewrites of a 4 MiB text would evict the partition's history. Without the second, each addition to a set would list all of its elements twice.
- **Cost:** A write to an overflowing record's indexed field lists up to 10,001 values of each field twice more, and its changed values count toward its index's history:
  16 MiB hold about 900 rewrites of a text of 9,000 bytes. More at first [evicted the history of other indexes](overflow-values-evict-history.md). In a catch-up, each replica joins such a record itself. The time was not measured.
- **Tests:** `MovedKeyTest.orderedQueryListsAMovedOverflowingRecordOnce` and `overflowingRecordsKeepTheirOrderThroughACatchUp`, and `QueryModelTest.keyThatMatchesThroughoutIsListedOnce`.
  `MovedKeyTest.moveBeyondTheLimitsOfAChangeExpiresTheCursor` covers the limits.
