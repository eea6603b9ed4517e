# A new leader's stream stopped after an aborted catch-up

- **Found by** an independent tester, from the code. The simulator reproduced it.
- **Symptom:** a site received nothing more from a connected site.
- **Cause:** an abort drops the deltas that arrived beyond the catch-up's gap, so the streams must restart. Only a leader that had driven the catch-up did that.
  One that was elected just after the abort could receive deltas before it applied the abort, and then waited beyond a gap that nothing filled.
- **Fix:** every leader restarts its streams when its state drops an unapplied catch-up.
- **Cost:** none.
- **Test:** `CatchUpSourceTest.streamsRestartIfTheLeaderChangesWhenACatchUpIsAborted`.
