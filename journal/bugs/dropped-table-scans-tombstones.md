# Each request that named a dropped table scanned all of its tombstones

- **Found by** an independent tester of overload.
- **Symptom:** with 200,000 tombstones, none of 555 gets was answered within 15 s, and their scans went on for minutes after the clients had left. Lists of the tables and drops scanned too.
- **Cause:** a drop hides a table only while it is empty, and each request proved that with scans of its own, which had no client.
- **Fix:** each shard stores the number of present records by partition and table (`RecordCounts`), for both versions during a catch-up. A check reads only those, and ends with its client.
- **Upgrades:** counting all records at the start would take minutes on a full node. So the first start only marks each table that has rows as uncounted. A check continues that count until it finds a record,
  and the position is stored. Each replica thus reads a row of 0.3.0 at most once.
- **Failed attempt:** a replica remembered in memory how far a table had only tombstones. It read them again after each start, catch-up and change of the table.
- **Cost:** one buffered store write for each creation or deletion of a record. A check waits for a running admission. A catch-up's entry that 0.3.0 logged is joined without its plans.
- **Tests:** `TombstoneScanTest.dropReadsNoTombstones`; `IndexModelTest` compares the counts with a model through catch-ups, refills, crashes and recounts.
