# A heal's write-back exhausted the heap

- **Found by** an independent tester of healing.
- **Symptom:** After a catch-up of 200 records of 4 MB, the receiving site stopped, and again at restarts.
- **Cause:** One log entry rewrote 96 records, whatever their size.
- **Fix:** Write-backs, joins and sweeps pause after 1 MiB of writes, and their rest is saved with the state, so committed entries keep their meaning.
  The leader also sizes its steps by what the last ones wrote. A byte bound in the entry itself would not be deterministic: replicas rewrite different rows.
- **Cost:** New fields in the partition's state (format 3). A partition's write-back takes three batches to reach 96 keys per step. Not measured.
- **Test:** `ResumedCommandTest.committedStepsOfCatchUpRunInPartsAcrossRestarts`, `WriteAmplificationTest`.
