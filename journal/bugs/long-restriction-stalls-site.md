# Small batches of a token with a long `where` stopped a site's writes

- **Found by** an independent tester of access control.
- **Symptom:** 64 clients whose token permits 2,000 postcodes sent batches of 100 small records. None succeeded, no other write did for 10 to 18 s, and a node with 256 MiB exited.
- **Cause:** each of the 100 writes encoded, decoded and sorted the whole restriction, twice on each replica, while the batch kept the epoch open. Admission control did not count it.
- **Fix:** `BatchWriteCodec` writes the restriction once for each message and intent. `LimitCache` interns decoded limits with their sorted values, for reads too. `RequestSize` counts the copies toward the gateway's memory and a bulk's window, but toward no limit of a request.
- **Cost:** format version 5 adds a marker for a repeated restriction in an intent. Each write outside a batch still logs its restriction, of at most 16 KiB, which counts toward the bound on pending writes like the write's own bytes. On nodes with 256 MiB, 600 such writers got 2% `overloaded`, and 64 senders of bulks 65%. No node exited, and writes to another table paused for at most 2.5 s (one run each).
- **Tests:** `BatchWriteCodecTest`, `RestrictedLoadTest`.
