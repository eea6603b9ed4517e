# One operation of a bulk took a group away from the others

- **Found by** an independent tester of the clients and access control.
- **Symptom:** if one operation set a field that a user's second group hides, the operations on that group's records got `forbidden`, although each succeeded alone. The conflict list of such a field got `forbidden` too.
- **Cause:** a group applied to a bulk only if it permitted every operation, and to a conflict list even if it hid the field.
- **Fix:** each operation is logged with the groups that permit it. A conflict list of a field uses the groups that show it.
- **Cost:** none for a token or a single group.
- **Test:** `GroupUnionTest.operationsOfABulkUseDifferentGroups` and `conflictsOfAFieldAreListedBesideAGroupThatHidesIt`.
