# A small bulk on large records stopped the other site

- **Found by** an independent tester of resource limits.
- **Symptom:** A bulk of 25 KB that edited 500 records of 800 KB exhausted the heap of all receiving nodes, and again at restarts.
- **Cause:** Merging paused at a congested store, but the checkpoint that should relieve it first merged the whole rest. So did a snapshot, a pin and the admission of a catch-up.
- **Fix:** The partition's saved state includes the unmerged deltas. An advance through pins and catch-ups runs in stages, which resume after a restart.
  The first version also made an advance that admits nothing wait for the running admission; reading it again found that.
- **Cost:** New fields in the partition's state (format 3). While deltas before a pin are merged, the partition's writes wait. Not measured.
- **Test:** `WriteAmplificationTest`, `ResumedCommandTest.admissionBeforePinIsMergedInPartsAcrossRestarts`.
