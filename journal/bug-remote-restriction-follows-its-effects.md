# Another site showed later writes before it enforced a revocation

- **Found by** an independent tester of the clients.
- **Symptom.** For up to a second, a revoked token read records in another site that were written after its revocation, and a write without a context
  replaced a value that was written after `require_context` had been turned on.
- **Cause.** Shards poll for other sites' definitions, and trusted their copy for 2 s whatever had been admitted since.
- **Fix.** A copy also expires once another site's `as_of` has advanced by over 1.5 s, as in a heal. The origin acknowledges such a change only after 2 s.
- **Failed attempt.** A window of 15 epochs, which an idle site takes 15 s to pass.
- **Second fix.** A tester of that fix found that a retry skipped the wait. The request now decides, not its changes.
- **Still open.** A gateway that learns a heal's epoch after the replica that it asks uses its old copy until then, or until its next refresh. Replies would have to carry their epoch.
  If the definitions' partition does not answer for a second, the control members' copies count as current, so that the other partitions keep serving.
- **Cost.** These commands take 2 s. After a heal's admission, requests wait for one read of the definitions.
- **Test.** `RemoteRestrictionTest`.
