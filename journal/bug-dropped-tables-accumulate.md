# Dropped tables made the list of tables time out

- **Found by** an independent tester of resource limits.
- **Symptom:** After 2,000 drops, the list took 77 s, and `curie verify` failed.
- **Cause:** Each dropped table was scanned after the previous one, with its own refresh of the catalog.
- **Fix:** They are scanned 64 at a time, with one refresh. The list took 0.7 s with 12 partitions (one run).
  **Still open:** a marker is never removed. A write that the drop did not see, also from a later salvage, must bring the table back with its indexes.
- **Cost:** None.
- **Test:** `CatalogTest.listOfTablesChecksDroppedOnesTogether`; `droppedTableIsForgotten` is expected to fail.
