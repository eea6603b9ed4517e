# A rebuilt site accepted a version of a lost branch

- **Found by** a developer's review, and reproduced in the simulator.
- **Symptom:** after another site's rollback and 64 later coordinator terms, `Curie-After` passed in a rebuilt site, and the client got `not_found` for its own record.
- **Cause:** a catch-up does not bring the [archived terms](bug-version-hides-lost-write.md), and an unknown term counted as a match.
- **Fix:** an unknown term is a mismatch if 64 known ones follow it.
- **Cost:** a rebuilt or added site also refuses valid versions of that age; read the record again.
- **Test:** `LostVersionTest.rebuiltSiteRefusesAVersionOfADroppedTerm`; expected to fail: `restoredSiteRefusesAVersionFromBeforeItsBackup`

**Open:** a backup holds no terms, so a restored site has the same bug. Refusing every unknown term would refuse other sites' current versions too, because those name the last epochs of ended incarnations.
Saving the terms in the manifest should fix it, and was not tried.
