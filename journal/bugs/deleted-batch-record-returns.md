# Deleted records returned after a rollback to images from the middle of a batch

- **Found by** a review of the checker's exemptions, and reproduced by an independent tester of suspected bugs.
- **Symptom.** The restored site committed the rest of a batch, and a user deleted its records. After the rejoin they existed again, and the command exited with 0.
- **Cause.** The rejoin drops the repeated commit and keeps the original, whose dots the deletes had not observed.
- **Fix.** A repeated commit stores a hash of the key, path and timestamp of each entry that it writes. The rejoin recognizes the original's entries by those hashes, and removes each one whose repetition is gone.
  Only the record's first write after the fork can match, because the batch had locked the key. The hashes cover no value, so an erasure need not remove them.
- **Limits.** Totals with later increments and values with an event time needed [a second fix](repeated-batch-keeps-removed-increment.md). A record's history can list both commits, and a commit of 0.3.0 has no hashes.
  A later write of the original history would be taken for the batch if it had the same millisecond and had replaced all of the batch's values in that record.
- **Failed attempts.** None. [Three exact mappings](../atomic-batches.md#rollbacks) were rejected earlier.
- **Cost.** Eight bytes for each field of a repeated commit, and sixteen for a counter.
- **Tests.** `RepeatedEntriesTest` and `RolledBackBatchTest.removalsAfterTheRepetitionApplyToTheOriginal`.
