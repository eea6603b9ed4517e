# Batches on shared keys got `overloaded` at a few per second

- **Found by** simulator seeds with slow disks, such as 10005271 at ff665730.
- **Symptom.** With syncs of up to 60 ms, 80 of 200 batches on six keys failed at 20 a second.
- **Cause.** A batch was proposed only after its predecessor's commit was applied, so each took its keys for two syncs. At most three could wait with the epoch, so each epoch's start served only a few.
- **Fix.** The leader proposes the next prepare directly after the commit, and both share a sync. The state machine still checks the lock, so a commit that fails only makes the next batch retry. Single writes that have waited go between the two. Up to seven batches wait with the epoch.
- **Result.** No batch of that load failed with eight seeds, and the longest took 3.5 to 4.1 s. At 40 a second, 176 of 400 failed: a key still limits the rate of its batches, and a sustained excess must be refused.
- **Failed attempts.** With three waiting batches 9 still failed. With nine, a multi-get took over 2 s.
- **Cost.** At that load, the longest multi-get rose from 1.3 s to between 1.5 and 1.9 s, because it waits for the batches that are preparing.
- **Tests.** `AtomicBatchTest.backlogOfBatchesFailsNoBatch`. `backlogOfBatchesStarvesNoSingleWrite` guards the single writes.
