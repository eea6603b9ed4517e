# A wiped node could not be refilled

- **Found by** an independent tester of resource limits.
- **Symptom:** The refill of 60 records with 8 MB of postings each exhausted the heap at every start.
- **Cause:** A snapshot chunk was installed in one step, whatever postings it yielded. Index builds and the clearing of a replica also counted only rows.
- **Fix:** Those steps end after 1 MiB of writes.
- **Cost:** One comparison per row.
- **Test:** `ResumedCommandTest.snapshotChunkWithManyPostingsIsInstalledInParts`, `WriteAmplificationTest.refillInstallsManyPostingsInBoundedSteps`.
