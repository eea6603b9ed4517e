# A catch-up could store another record's bytes in a row

- **Found by** an independent tester of replication, from the code.
- **Symptom.** In a unit test, a record had another key's content after a checkpoint and a restart. It was not seen on real processes.
- **Cause.** A merge reads its record into a buffer that the next merge reuses. If a deferred join then gives that record the first hidden version of its partition, and the delta changes only that version, the row's deferred encoder kept the borrowed record.
- **Fix.** The encoder gets copies of borrowed versions. The only other deferred row holds a record that is too large for a buffer.
- **Failed attempts.** None.
- **Cost.** One copy of a small record in that case.
- **Test.** `PublishedCacheTest.changeOfOnlyTheHiddenVersionStoresNoBorrowedBuffer`.
