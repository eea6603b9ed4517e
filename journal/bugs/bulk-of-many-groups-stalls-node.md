# One bulk of a user with many groups stalled its node

- **Found by** an independent tester of the clients and access control.
- **Symptom:** a bulk of 10,000 updates by a user with 30 groups got no answer in 90 s, and other users' gets on that node timed out.
- **Cause:** the gateway walked the whole bulk for each group, and for each comparison of two groups. That outlasted the catalog's copy, so every operation in flight repeated the authorization, and the copy expired again.
- **Fix:** a bulk is tested once for each distinct set of hidden fields, and a request's token is checked again only if its groups have changed.
- **Cost:** none. The tester's bulk takes 4.9 s with 30 groups and 13 s with 200, on three shared cores, because each log entry holds the groups.
- **Test:** `GroupUnionTest.bulkOfAUserWithManyGroupsEndsSoon`.
