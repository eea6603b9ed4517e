# A restore into a cut-off site doubled counters in all sites

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Counters doubled and deleted records returned after the heal.
- **Cause:** The new incarnation did not know that the backup's actor was closed, and the other sites took its further epochs, although a rejoin had
  merged those writes under other dots.
- **Fix:** Coordinators exchange their closed actors. A site that has more of one becomes `rolled_back`, and leaders refuse a peer that has applied
  another branch of one. Its salvage then rejoins exactly. The restore itself cannot be refused: the cut-off site has the same inputs as one whose
  peers are all lost.
- **Cost:** The restored site must be salvaged and rejoined.
- **Test:** `RejoinTest.cutOffSiteDoesNotSpreadABackupOfRejoinedWrites`

A second tester lost all sites, and with them the closed actors. A salvage actor in a vector now also proves that its incarnation has ended:
`RejoinTest.backupFromBeforeARejoinDoesNotMergeWithOneFromAfterIt`.
