# Damage to the last frame of two logs stopped the site

- **Found by** an independent tester of the known bugs. The [first fix](two-bad-frames-stop-site.md) left this case.
- **Symptom:** after one flipped bit in the last frame of two nodes, no group elected a leader, even if the third node had every write.
- **Cause:** only the next frame summarized a frame, so all replicas of both shards abstained.
- **Fix:** the end mark, which is synced before the frame's acknowledgment, holds its summary too. A start copies that summary into the log before the mark is replaced.
  A recovering replica also offers its entries to a candidate with a gap.
- **Cost:** each mark grows by about 14 bytes, and 7 for each group in its frame, within the same block. There is no further sync. Speed was not measured.
- **Tests:** `DamagedLastFrameTest`, `DamagedReplicasTest.intactReplicaRefillsTwoWithoutTheirLastFrames`.

A partition still stops if both frames held an entry that the third replica lacks. Two synced copies committed it, and no disk has it now. The disks are the same whether or not
its acknowledgment left the leader, so serving could silently drop a confirmed write. An operator gives it up by a salvage (`commandThatOnlyBothLastFramesHeldStopsOnlyItsGroup`).
The loss of several last frames, or of the mark too, still makes a shard recovering.
