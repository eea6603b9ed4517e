# A second group silently replaced a dashboard user's count

- **Found by** an independent tester of the clients and access control.
- **Symptom:** a user with two `count` groups that differ in more than the values of one field got the count of only one, with no sign of that. A reading group for another region made the count of the user's own region 0.
- **Cause:** a counting group applied only alone, and `GroupCredentials` compared it only with the reading groups, also with those that the request's `where` excludes.
- **Fix:** a counting group that may list all fields of the request joins the union like a reading one. Others form a union among themselves, under the limits of all, if that includes the readable records that could match. Otherwise the count covers the readable records and says `suppressed`.
- **Rejected:** adding such a group to the readable records, because the user could subtract those and learn a count below 5. Refusing the count, because joining the group would then take away a count that worked.
- **Cost:** a count by a signed-in user combines the groups once more.
- **Test:** `GroupUnionTest.countHasTheRecordsOfEachGroupThatMayListItsFields` and `countRevealsNoSmallCountOfAGroupWithoutItsField`.
