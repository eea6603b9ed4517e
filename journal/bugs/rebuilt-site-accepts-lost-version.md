# A rebuilt site accepted a version of a lost branch

- **Found by** a developer's review, and reproduced in the simulator.
- **Symptom:** after another site's rollback and 64 later coordinator terms, `Curie-After` passed in a rebuilt site, and the client got `not_found` for its own record.
- **Cause:** a catch-up does not bring the [archived terms](version-hides-lost-write.md), and an unknown term counted as a match.
- **Fix:** an unknown term is a mismatch if 64 known ones follow it.
- **Cost:** a rebuilt or added site also refuses valid versions of that age; read the record again.
- **Test:** `LostVersionTest.rebuiltSiteRefusesAVersionOfADroppedTerm`, `restoredSiteRefusesAVersionFromBeforeItsBackup`

A restored site had the same bug, because a backup held no terms. The manifest now has them, and a restore admits them as a catch-up does. The cost: a backup of a lost branch [no longer merges](idle-branch-restore-stops-merging.md), even if that branch had no write.
A backup of 0.1.0 has none, and neither have the versions of that release. Refusing every unknown term would refuse other sites' current versions too, because those name the last epochs of ended incarnations.
