# A `keep` in a restored site hid an earlier delete

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A cut-off site was restored from a backup with a marked record, which all sites had since deleted. After a `keep` there, the heal removed the old fields without a mark.
- **Cause:** The delete's tombstone had been pruned. A backup may be of any age, so no bounded retention covers that.
- **Fix:** A site that a restore opens refuses `keep` with 412, until it has caught up with every site that is not retired. One site is not enough, because it may be restored too.
- **Related:** [Sites that such a site fills, and `site open`](keep-hides-delete-after-recovery.md).
- **Cost:** No `keep` in such a site while another is unreachable; retire a site that is lost. A flag in the layout, in format version 3.
- **Tests:** `RecoveredKeepTest.keepInARestoredSiteDoesNotHideAnEarlierDelete`, `restoredSiteAcceptsAKeepOnceItHasCaughtUpWithOrRetiredEachSite`.
