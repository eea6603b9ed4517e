# A regional token's write left its record inaccessible to it

- **Found by** an independent tester of the console.
- **Symptom:** resolving a region's conflict in favor of the other region got 200, and the user could not undo it. A delete with an old context left a rest that no restricted token could reach.
- **Cause:** only new values were checked, and deletes not at all.
- **Fix:** the record must be absent or accessible after the write. The rule has a new tag.
- **Cost:** giving up a disputed case needs a token for both regions. A test that asserted the former rule now asserts the refusal.
- **Test:** `RestrictedAccessTest.regionInConflictIsVisibleToBothAndHiddenConflictToNone` and `deleteCannotLeaveAnInaccessibleRest`.
