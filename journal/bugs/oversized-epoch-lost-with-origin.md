# A staged epoch that exceeded the memory was lost with its origin

- **Found by** a review of the limits of recovery.
- **Symptom.** A site had received and sealed 100 writes of one epoch, which exceeded the memory of an admission. Their origin lost its disks before a catch-up, and the writes never became visible.
- **Cause.** Only a catch-up could bring such an epoch, and no site could be its source.
- **Fix.** A leader offers the epoch after 10 s in which no reachable site has had it. The deltas stay on the disk until their merge, as in the [admissions of 0.2.0](../bounded-admissions.md#admissions-of-release-020).
  `AdmissionListing` first adds the keys and history rows in parts, between which checkpoints can run. They stay hidden until the admission, and the feed equals that of a single step, so replicas with different heaps agree.
  `site.retire` and `site.fence` answer `no_quorum` while leaders report such an epoch, for up to 20 s without progress.
- **Failed attempt.** An earlier build admitted the epoch after a timeout alone. It put all keys and history rows into the write buffer at once, and ignored a source that was only slow.
- **Cost.** The partition applies no other entry during the listing, and queries wait for the merge. A new part `listing` in the saved state, and a new member in the leaders' reports.
- **Limits.** The index of the deltas takes 12 bytes each, so an epoch whose index would exceed a quarter of the heap still waits for a source. Seals are not stored: a leader that starts after the origin's loss knows an epoch to be whole only if its partition has a later delta. Otherwise the epoch counts as [partly staged](../limits-of-recovery.md#limits-without-a-fix).
- **Tests.** `LargeAdmissionTest.stagedEpochBeyondTheMemorySurvivesItsOrigin`, `retirementWaitsForAStagedEpochBeyondTheMemory`, `AdmissionMemoryTest.keysAndHistoryOfALargeAdmissionAreListedInHiddenParts`.
