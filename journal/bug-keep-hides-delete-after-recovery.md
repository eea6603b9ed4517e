# A keep still hides a delete after two kinds of recovery

- **Found by** two independent testers of the recovery fixes.
- **Symptom.** The record is not marked `deleted_concurrently`, although its `keep` never saw the delete. No field is lost.
- **Causes.** A site that a cut-off restored site has filled does not inherit its refusal of `keep`. And a rejoin seems to look for retired sites
  only among those that had written to the salvaged partition, in `PrunedRemovals.mayHaveUnseenKeep`.
- **Still open.** No fix has been tried, so there is no cost.
- **Tests,** expected to fail: `RecoveredKeepTest.siteFilledByARestoredSiteRefusesAKeep`, `firstWriteOfARetiredSiteDoesNotHideASalvagedDelete`.
