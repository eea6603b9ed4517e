# Equal definitions of a group were contradictory

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** two sites that listed a group's tables in different orders locked its users out.
- **Cause:** [groups were compared](group-loses-restriction-at-heal.md) by their hashes, which cover that order.
- **Fix:** groups and tokens share one comparison, of sets.
- **Cost:** none.
- **Test:** `RestrictedAccessTest.orderOfAGroupsTablesIsNoContradiction`.
