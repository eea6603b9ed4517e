# Batches on shared keys got `overloaded` at a few per second

- **Found by** simulator seeds with slow disks, such as 10005271 at ff665730.
- **Symptom.** With syncs of up to 60 ms, 80 of 200 batches on six keys failed at 20 a second.
- **Cause.** A batch was proposed only after its predecessor's commit was applied, so each took its keys for two syncs. At most three could wait with the epoch, so each epoch's start served only a few.
- **Fix.** The leader proposes the next prepare directly after the commit, and both share a sync. The state machine still checks the lock, so a commit that fails only makes the next batch retry. Single writes that have waited go between the two. Up to seven batches wait with the epoch.
- **Result.** No batch of that load failed with eight seeds, and the longest took 3.5 to 4.1 s. At 40 a second, 176 of 400 failed: a key still limits the rate of its batches, and a sustained excess must be refused.
- **Failed attempts.** With three waiting batches 9 still failed. With nine, a multi-get took over 2 s.
- **Cost.** At that load, the longest multi-get rose from 1.3 s to between 1.5 and 1.9 s, because it waits for the batches that are preparing.
- **Tests.** `AtomicBatchTest.backlogOfBatchesFailsNoBatch`. `backlogOfBatchesStarvesNoSingleWrite` guards the single writes.

## Slower disks

With syncs of up to 100 ms and 14 batches a second, 28 of 140 still get `overloaded`, and `backlogOfBatchesOnSlowerDisksFailsNoBatch` is expected to fail. A trace shows one commit every 92 ms while the queue runs, and about 190 ms lost at each new epoch. So the keys serve 8 or 9 batches a second, and the test needs 10. These attempts failed, in one run each:

| Attempt | Failed batches | Longest multi-get | Lag of another key |
| --- | --- | --- | --- |
| None | 28 | 1.5 s | 1.3 s |
| A batch whose vote timed out claims its keys again | 25 | 2.1 s | 1.3 s |
| A prepare may wait for 2 s | 10 | 2.1 s | 1.3 s |
| 15 batches wait with the epoch, for 3 s | 15 | 2.5 s | 2.0 s |
| 31 batches wait with the epoch, for 4 s | 7 | 4.2 s | 3.2 s |

Only several intents on one key could need less than a sync for each batch. That was not built: it helps only writes without conditions, and both the gets and the [rejoin of a repeated batch](repeated-batch-keeps-removed-increment.md) rely on one intent per key.
