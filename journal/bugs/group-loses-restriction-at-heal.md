# A group that two sites restricted differently lost one restriction

- **Found by** an independent tester of access control.
- **Symptom:** both definitions stayed `valid` after the heal, and the less restricted one applied everywhere.
- **Cause:** contradictions were detected by the token's hash, but a group's hash covers its permissions.
- **Fix:** unsuspended definitions of one name and group contradict each other. So do those of one token that differ in tables or fields.
- **Cost:** the group is refused until an administrator creates it again.
- **Test:** `RestrictedAccessTest.groupWithConcurrentRestrictionsGetsNeither`.
