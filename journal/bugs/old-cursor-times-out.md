# A page of an old cursor took minutes

- **Found by** an independent tester of the core. No release had this bug.
- **Symptom:** An ordered query had 50 of 200,000 keys left when each record's indexed value moved past its cursor. Its last page took 78 s on an idle site, so every attempt of the Java client timed out.
- **Cause:** For each present or former posting that it passed, a page searched the [term history](moved-key-missed-by-pages.md) for the key: a seek in each segment, a read of the record,
  and an undo of each change. Most searches only showed that the key belongs to another page.
- **Fix:** After 16 such misses, each further one pays for a step of a sequential scan of the history. That fills a `PlacementFilter` with the hash of each moved key and of the term that lists it,
  so the key's other postings need no search. The same page now takes 0.74 s (one run, on busy cores).
- **Failed attempt:** With a fixed limit of 4 MiB, which also stopped scans that needed no more memory, it took 11 s.
- **What remains:**
  - A page still passes every posting that has moved ahead of its cursor. After 1,024 steps of that, the [cursor expires](../expiring-cursors.md).
  - Keys beyond the filter's memory need searches. [Additions to sets](additions-to-sets-expire-cursors.md) did too.
  - Pages that each miss over 16 newly moved keys scan the history again, at about the cost of those misses.
- **Second symptom:** Each round of 256 records built its filter again. With 40,000 of 75,000 keys moved, a tester measured pages with `fields` of 1.6 to 2.2 s instead of 0.2 s.
  A completed page now leaves its table in the cache of the sorted runs. Nobody resumes its scan: a key's oldest matching version is final, so the unchanged table is valid for all later pages.
  It does so only if both fit in three quarters of that cache (`OldCursorTest.laterRoundOfAPageRepeatsNoWorkOnTheHistory`).
- **Cost:** 13 to 27 bytes for each moved key while such a page is read, up to a third of the response limit: at least 130,000 keys per shard, and 650,000 with 1 GiB of heap per shard.
  Keys are compared by a 64-bit hash.
- **Tests:** `OldCursorTest`. With sorted segments, before the [log](../term-history-log.md), additions to the sets of 10,000 keys took 441 steps. They take fewer than 78 if each removal precedes the addition.
