# Each request that named a dropped table scanned all of its tombstones

- **Found by** an independent tester of overload.
- **Symptom:** with 200,000 tombstones, none of 555 gets was answered within 15 s, and their scans went on for minutes after the clients had left. Lists of the tables and drops scanned too.
- **Cause:** a drop hides a table only while it is empty, and each request proved that with scans of its own, which had no client.
- **Fix:** a replica searches for a present record itself, in slices, and keeps its progress in `EmptyRanges` until the table changes. All requests share that progress, a retry continues from it, and the search ends with its client.
- **Not built:** a stored count of records by table. It must follow both versions of a record in a catch-up, and needs a migration that reads all records. So each replica still reads the tombstones once after its start, and again after a change of that table or a catch-up.
- **Tests:** `TombstoneScanTest`, `ChangeFeedTest.writesAndCatchUpsEndTheEmptyRangeOfTheirTable`.
