# A keep hid a delete after three kinds of recovery

- **Found by** two independent testers of the recovery fixes.
- **Symptom.** The record is not marked `deleted_concurrently`, although its `keep` never saw the delete. No field is lost.
- **Causes.** Only a site that a restore had opened [refused `keep`](restored-keep-hides-delete.md), not one that it filled, nor one that `site open` had opened first.
  And a rejoin looked for retired sites only among those that had written to the salvaged partition.
- **Fix.** The layout and the updates between sites carry a `SyncState`. A first sync inherits the best state of its sources. A site without a first sync refuses `keep` from the moment that
  it lists a restore or hears a site that refuses it; `site open` alone refuses nothing. A rejoin counts every incarnation that the salvaged site had retired.
- **Cost.** Those sites refuse `keep` until they have caught up with or retired each other site. The needless marks of a [rejoin](keep-hides-salvaged-delete.md) can now occur in any partition.
  One bit in the layout and one byte in an update, in format version 3.
- **Tests:** `RecoveredKeepTest.siteFilledByARestoredSiteRefusesAKeep`, `restoreAfterSiteOpenRefusesAKeepUntilTheHeal`, `firstWriteOfARetiredSiteDoesNotHideASalvagedDelete`.
