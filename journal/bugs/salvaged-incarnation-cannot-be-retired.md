# An incarnation that only a salvage had brought could not be retired

- **Found by** a test of rejoins on real processes.
- **Symptom.** After the loss of all sites, one site's salvage was rejoined into the empty cluster. Every revert then got `site_behind` and advised retiring another site's former incarnation, which `site retire` did not know.
- **Cause.** A rejoin brings the deltas of other incarnations, but none of their epochs, and `site.describe` listed only those with epochs.
- **Fix.** Leaders report the unretired actors of which they have deltas but no epoch.
- **Cost.** A new member in the leaders' reports. `curie status` does not remind of such an incarnation.
- **Test.** `RejoinTest.incarnationThatOnlyASalvageHasBroughtCanBeRetired`.
