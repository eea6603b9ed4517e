# A restricted token's feed counts the changes of other records (open)

- **Found by** the design of [access by record](../access-by-record.md#the-feed), which accepted it.
- **Symptom.** The feed has one deletion under an alias for each changed record that the token cannot read.
- **Cause.** The feed stores only keys, so it cannot tell a record that has left the token's limits from one that was never within them.
- **Failed attempt.** Dropping the deletions, with one placeholder for each page, hides the count. But a consumer then keeps a record that has moved to another region: `RestrictedAccessTest.copyFromTheFeedLosesARecordThatLeavesTheRegion` fails.
- **Not built.** A cursor that lists the delivered records would grow with the table. Each feed entry could name the fields that its write has changed, so that creations and other edits need no deletion.
  That changes the replicated state and the write path, and an admission lists its keys before it applies them. Deletions, moves and catch-ups would still be counted, unless the entries held former values, which an erasure would have to purge.
- **Test.** `RestrictedAccessTest.feedDoesNotCountTheChangesOfOtherRegions`, which is expected to fail.
