# A salvage during a large merge could exhaust the heap

- **Found by** a developer's review of the steps without a bound, and reproduced in the simulator.
- **Symptom:** the write buffer grew by the whole rest of the admission.
- **Cause:** a stopped shard finishes its admissions, but writes no checkpoint.
- **Fix:** a shard stops only after its large admissions are merged. The gateway asks again for 4 s, and then answers `overloaded`.
- **Cost:** a salvage waits for those merges.
- **Limit:** an admission that is in the log but not yet applied at the stop is still merged in memory.
- **Test:** `LargeAdmissionTest.salvageKeepsALargeAdmissionOutOfTheHeap`.
