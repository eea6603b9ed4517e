# A group's new credential inherited a restore's suspension

- **Found by** an independent tester of the operator's tools.
- **Symptom:** a group that was revoked after a backup, and created again after its restore, was suspended in all sites.
- **Cause:** suspensions name a hash, and a group's hash depends only on its permissions.
- **Fix:** the creation of a group deletes the suspensions of its hash.
- **Cost:** none.
- **Test:** `RestrictedAccessTest.newGroupDoesNotInheritTheSuspensionOfARevokedOne`.
