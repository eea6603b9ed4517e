# A large admission listed its keys in one step

- **Found by** a developer's review of the steps without a bound, and reproduced in a unit test.
- **Symptom.** After another site's partition had no majority for a long time, each 200,000 changes stalled a shard for at least 0.25 s.
- **Cause.** One step read all keys, sorted them, and filled the change feed. The hash index, the prefetch and the next pruning also read them all at once.
- **Fix.** A search finds the epoch's end, and `KeyListing` reports the keys in parts, in the same order as before. Reads and later entries wait for it. The prefetch and each pruning have a bound.
- **Cost.** The saved state has the listing's position. The listed keys stayed on the heap, until they [moved to the store](../admission-memory.md). That partition's reads still wait for the whole listing. Speed was not measured.
- **Tests.** `ResumedCommandTest.largeEpochListsItsKeysInParts`, `listingAcrossARestartGivesEachKeyOnePosition` and `pruningIndexesALargeEpochInParts`.
