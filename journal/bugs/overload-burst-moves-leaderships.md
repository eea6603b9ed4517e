# A second of delay in an overloaded site moved leaderships

- **Found by:** `SlowNodeTest.uniformOverloadMovesNoLeadership`, after a message had grown by 6 bytes. Its scenario failed for 2 of 25 seeds both before and after that change.
- **Symptom:** Under a uniform overload, one node handed its leaderships to peers that were just as busy.
- **Cause:** Near saturation, one shard's queue can stay at ten times its peers' for about a second, which was all that a slow shard needed.
- **Fix:** While its peers' median delay is above the floor of 5 ms, a shard must be slow for two seconds. None of the 25 seeds fails now.
- **Cost:** A busy site moves load from a slow node one second later.
- **Test:** `WeightControllerTest.onlyTwoSecondsOfDelayMoveLoadToBusyPeers`.
