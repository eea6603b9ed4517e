# A national group broke a regional writer's edits and counts

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** gets and writes used groups with different hidden fields, so each `ETag` got 412. A count with `in` silently fell back to the regional group, and a small regional count was refused.
- **Cause:** the [choice of the least restricted group](joining-a-group-removes-access.md) ignored the record and the request's conditions.
- **Fix:** a get tries the writing group first. A limit that the request fixes does not count, and a read never falls back to fewer records. Among groups with equally many limits, one that permits the request's fields applies; a first attempt omitted that, as another tester found.
- **Later:** [a union of the groups](second-group-hides-own-records.md) replaced the second get, which had left multi-gets and scans unchanged.
- **Test:** `AccessControlTest.nationalGroupsLeaveARegionalWritersRequestsWorking` and `groupThatPermitsTheFieldAppliesAmongThoseWithTheSameRecords`.
