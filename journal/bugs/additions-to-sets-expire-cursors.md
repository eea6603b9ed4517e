# Additions to indexed sets expired every old cursor

- **Found by** an independent review of the project's history.
- **Symptom:** after about 20,000 additions to indexed sets in a shard, a paged query got `cursor_expired`, and so might never finish.
- **Cause:** the [filter](old-cursor-times-out.md) knew a key's term only if its first change removed that term. Each other key cost a search for each posting, until the page reached its step limit.
- **Fix:** a page skips a present or removed posting whose flags show an earlier match in its version. The filter follows a key through changes that add no first term, ignores changes outside the query,
  and excludes a key that had any matching term before the page. A search for a present posting whose record the page would read anyway does not count toward the limit.
- **Failed attempt:** skipping by flags first lost 9% of the keys of a random test. A sorted run kept only the newest removal of each term and key, whose flags were those of a later version. It now keeps one for each value of the flags.
- **What remains:** with a range on the set, a removed posting between the cursor and the page's end can still need a search that counts.
- **Checkers:** the simulator and `curie check` accepted every expiry. Both now require a fault in the cursor's site, except where a simulation has drawn a term history of under 16 KiB, which its workload can overflow.
- **Tests:** `OldCursorTest`. Its `cursorExpiresAfterManyAdditionsToSets` asserted the bug, and is deleted.
