# An ordinary catch-up marked its healthy source as rolled back

- **Found by** a simulator seed (11000305 at 26c83efd) that nobody had traced, and by an independent tester of suspected bugs, on real processes.
- **Symptom.** The source of a catch-up became `rolled_back`, and never merged again.
- **Cause.** An advance counts as applied from its first step on, but it admits a catch-up only after the deferred joins and the tag spool are drained. `Sealer` checked only the applied index.
  The leader's status then had the catch-up's epochs as sealed, with the sequences from before it. The origin took that as proof that it had reused those epochs.
  By the code, a site that subscribed through this leader could also have taken the seal for a complete epoch.
- **Fix.** A seal also waits until the state is no longer between two epochs.
- **Failed attempts.** Ignoring a status with a gap was considered as a second guard, and rejected: a site with a gap can hold a true proof.
  A scenario that killed the leader at the epoch's announcement passed, because the leader had already replicated the advance.
- **Cost.** The release of an epoch waits for a pending advance. In a partition with writes it did so before.
- **Tests.** `PendingAdmissionTest.pendingAdmissionMarksNoSiteRolledBack`, and the mutation `seal-after-admission`. Every seed now has the checks `seal` and `verdict`, and `curie check` has `NO_FALSE_ROLLBACK`.

## Other readers of an applied advance

These were checked by reading the code.

| Reader | Why a pending advance does not mislead it |
| --- | --- |
| A status's `admittedEpochs` and tips | `getVersion` returns the vector of the finished stages, and `closeGap` runs in the step that raises it. |
| Reports of admissible epochs | They are empty while a command is unfinished. |
| Reports of a staged or applied catch-up | They come from the phase of the rows, and not from the log. |
| Pins of catch-ups and backups | A pin is listed only by the advance's last step. Until then a request gets no answer, instead of `PinLost`. |
| Snapshots of clients | `isBeforePin` uses the epoch that the last step sets. |
| Reads | `ReadGate` waits for `isBetweenEpochs`, and compares the current epoch with that of the last step. |
| Writes, batches and pruning | No entry overtakes a pending advance. |
| Checkpoints and Raft snapshots | They store the pending advance, which resumes. |
| A new leader | Its first entry follows the advance, and its seals start from nothing. |
| Purges | They wait until the catch-up is idle. |
