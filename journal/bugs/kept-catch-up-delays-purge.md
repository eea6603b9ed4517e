# A catch-up that was kept for a lost source kept an erasure `purging`

- **Found by** a review of [the previous fix](kept-catch-up-blocks-other-work.md), and reproduced in the simulator.
- **Symptom.** Until the source returned, a follower did not purge a key that its leader had purged before the catch-up. Every key that had been purged before was reported as `purging` again.
- **Cause.** Only leaders reported a waiting purge, and only a queued one. But no replica confirms an erasure while it holds the rows of a catch-up.
- **Fix.** Every shard reports whether a purge, or a check of one, waits for a catch-up.
- **Cost.** A request for an erasure's status can end a catch-up whose source is unreachable, as a new erasure does.
- **Tests.** `ConnectedSitesTest.purgeOfAFollowerEndsATransferWhoseSourceIsUnreachable` and `transferWhoseSourceIsUnreachableDoesNotKeepAFinishedPurgeUnconfirmed`.
