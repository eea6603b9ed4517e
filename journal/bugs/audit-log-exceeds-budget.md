# The audit log outgrew its budget

- **Found by** a tester of the [fix of the lost audit events](audit-log-loses-events.md), which caused it. No release has it.
- **Symptom.** Two tokens on one saturated core grew a log of 64 MiB to 110 MiB.
- **Cause.** The archive's thread had a low priority, and the writer never waited for it. A failed split kept all files.
- **Fix.** That thread has the normal priority. Requests other than repairs get `overloaded` once the log has grown by half a file during a cleanup. The log reserves one and a half files for that growth and for the split's copy. A failed cleanup deletes the oldest files unarchived.
- **Cost.** The log retains 9% less, and a full log's cleanup competes with the shards for a core.
- **Tests.** `AuditLogTest.blockedCleanupRefusesRequestsWithinTheBudget` and `failingArchiveKeepsTheLogWithinTheBudget`.

## The first cleanup refused requests

- **Found by** a tester of the fix above, which caused it. No release has it.
- **Symptom.** When four exports first filled a log of 64 MiB on a healthy disk, the writes of 40 other tokens got `overloaded` for 0.10 to 0.25 s.
- **Cause.** An import frees no space until the archive exceeds its quarter. So the first cleanup split four or five files, while the log may grow by only half a file.
- **Fix.** Each cleanup archives one file once the files `audit-*` exceed their final share, so the archive fills before the log does. A cleanup that is late for another reason still refuses requests.
- **Cost.** The archive starts at about two thirds of the budget instead of nine tenths.
- **Test.** `AuditLogTest.eachCleanupArchivesAtMostTwoFiles`, which saw five files without the fix.
