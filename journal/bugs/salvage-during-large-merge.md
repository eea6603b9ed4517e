# A salvage during a large merge could exhaust the heap

This mechanism was replaced by [bounded admissions](../bounded-admissions.md).

- **Found by** a developer's review of the steps without a bound, and reproduced in the simulator.
- **Symptom:** the write buffer grew by the whole rest of the admission.
- **Cause:** a stopped shard finishes its admissions, but writes no checkpoint.
- **Fix:** a shard stops only after its large admissions are merged. The gateway asks again for 4 s, and then answers `overloaded`.
  An admission that is logged but not started may never commit, and one on a full disk never ends. `DeferredMerges` leaves those unmerged, and merges each record as the salvage reads it.
- **Cost:** a salvage waits for the running merges, and [scans the deferred ones](../admission-memory.md) several times.
- **Limit:** a step of a catch-up that follows such an admission in the log still merges it in memory.
- **Tests:** `LargeAdmissionTest.salvageKeepsALargeAdmissionOutOfTheHeap` and `salvageKeepsAnUnappliedAdmissionOutOfTheHeap`, and `ResumedCommandTest.salvageReadsDeferredMergesOfSeveralEpochs`.
