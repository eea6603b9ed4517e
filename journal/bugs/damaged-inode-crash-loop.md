# A file that did not open stopped its node at every start

- **Found by** an independent tester of the storage.
- **Symptom:** After one flipped bit in an inode, every start exited with `Bad message`, and the shard was never refilled.
- **Cause:** Only a failed `read` counted as damage.
- **Fix:** After any other failure, the start opens each file of the shard in turn. One that exists and is permitted, but does not open, counts as unreadable.
- **Test:** `ShardOpenerTest.fileThatDoesNotOpenCountsAsUnreadable`.
