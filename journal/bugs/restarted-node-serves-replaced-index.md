# A node that was down during an index's replacement answered from the old definition

- **Found by** independent testers of queries and of suspected bugs.
- **Symptom:** while it built the successor, the node returned the three earliest cases where the others returned the three latest. A node that joined during a replacement refused the old definition's queries, and a second replacement ended the first definition's cursors at once.
- **Cause:** each shard chose the predecessor from the indexes in its own store, and asked the site only after its own build.
- **Fix:** the catalog records the definition in force for each incarnation. A replacement writes the former one as a fallback, and the site overwrites it once all its shards that answer have built the successor. Asking the other shards was rejected: an empty node cannot be told from one that has switched, and the answers are lost when all restart.
- **Cost:** an index's first replacement writes one record for each site, and each site writes one for each switch. A replacement that runs during the upgrade from 0.3.0 loses its predecessor.
- **Test:** `IndexReplacementTest`.
