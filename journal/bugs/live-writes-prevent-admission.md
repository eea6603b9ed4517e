# Indexed writes kept a catch-up from being admitted

- **Found by** an independent tester of suspected bugs, who replaced large indexed arrays in the keys of a catch-up.
- **Symptom.** A catch-up of 40 keys was admitted only once the writes stopped.
- **Cause.** A leader reports its round only while the shard's [tag spool](../tag-spool.md) is empty. Writes to keys with a hidden version add tagged changes. They started a new spool after the drain,
  and they kept the drain in its first bucket, which closed only when no chunk had been added during a batch.
- **Fix.** A spool starts only while rows are being joined. Once a bucket has only chunks that were added during its drain, each further chunk drains two, in batches of at most eight.
- **Failed attempts.** None. Reporting the round with a spool would have moved the whole drain into the admission, where it blocks writes.
- **Cost.** During the drain, a write may sort and apply up to eight chunks. Rows that arrive in the first 200 ms of a round may bypass the spool. Neither was measured.
- **Tests.** `PendingAdmissionTest.indexedWritesDoNotPreventTheAdmission` and `TagSpoolTest.drainEndsAndStaysEndedUnderContinuousWrites`.
