# `purged` while a log held an uncommitted write

- **Found by** an independent tester of security.
- **Symptom.** A leader logged a write to an erased key and lost its leadership. Its log file kept the value while the site said `purged`.
- **Cause.** Only applied changes queued a purge. By the code, the deltas that a staged run skips were missed too, and a client that kept writing one erased key
  kept all others of its partition `purging`.
- **Fix.** Raft reports the commands that it truncates, also in a replay. They and skipped deltas queue a purge if they name an erased key. The queue remembers
  which keys are concerned. Purging after every truncation would rewrite all indexes at each failover.
- **Second fix.** A tester of that fix saw `purged` in the 0.1 s before the truncation. Each replica now passes a read barrier before it confirms a purge.
- **Cost.** A barrier per replica and status request. One read per truncated write or skipped delta. Not measured.
- **Test.** `PurgeScenarioTest`.
