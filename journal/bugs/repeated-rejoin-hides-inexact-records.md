# A repeated rejoin listed no inexact record, and exited with 0

- **Found by** an independent tester of the backups.
- **Symptom.** A rejoin was interrupted after its merge. Neither it nor its repetition named the inexact records, and the exit code 0 told the operator to delete the salvage.
- **Cause.** The keys were only in the command's memory. A repetition cannot compute them, because the cluster then covers the salvage's dots.
- **Fix.** The command syncs a partition's inexact keys to `inexact-keys.json` in the salvage's directory before it sends that partition's last chunk. Every rejoin of that salvage lists them.
- **Cost.** The file also names the records of a merge that was aborted, or that went into a cluster which has since been lost. A copy of the salvage from before the rejoin lacks it.
- **Test.** `BackupWriterTest.everyRepetitionListsTheInexactKeysOfAnInterruptedRejoin`.
