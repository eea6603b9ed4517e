# A salvage during a large merge could exhaust the heap

- **Found by** a developer's review of the steps without a bound, and reproduced in the simulator.
- **Symptom:** the write buffer grew by the whole rest of the admission.
- **Cause:** a stopped shard finishes its admissions, but writes no checkpoint.
- **Fix:** a shard stops only after its large admissions are merged. The gateway asks again for 4 s, and then answers `overloaded`.
- **Cost:** a salvage waits for those merges.
- **Still open:** an admission that is in the log but not started at the stop is merged in memory. It may never commit, so the stop cannot wait for it, and a checkpoint
  of it could not be undone. Skipping it would drop changes that the site may have shown.
- **Tests:** `LargeAdmissionTest.salvageKeepsALargeAdmissionOutOfTheHeap`; `salvageKeepsAnUnappliedAdmissionOutOfTheHeap` for what is open.
