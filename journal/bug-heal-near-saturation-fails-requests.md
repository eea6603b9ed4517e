# A heal near saturation fails requests (open)

- **Found by** the developers' [load tests](background-disturbances.md).
- **Symptom:** in the simulator, with records on disk, the first 6 s of a catch-up refuse 6,570 requests as `overloaded` at 80% of the capacity, and 11,575 at 90%.
  At 90%, none fails without the heal, or in a heal without changes.
- **Cause:** background work keeps at least 10% of a shard's time. That alone does not explain the failures at 80%, so a part of a row's cost is probably not charged.
- **Failed attempts:**
  - Keeping a slowly arriving backlog from counting as live writes changed nothing. Despite its name, the test's heal is a catch-up.
  - A least share of 2% left no failure at 80%, but 3,666 at 90%. It was not kept, because it would also slow a loaded site's heals and refills up to five times.
- **Test:** `OverloadTest.replayNearSaturationFailsNoRequest`, which is expected to fail.
