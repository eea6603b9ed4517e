# The loss of the next pin discarded a staged round

- **Found by** an independent tester of the replication, once on real processes, and reproduced in the simulator.
- **Symptom.** The source was lost just after it had granted one receiver the pin of round 2. A neighbor admitted round 1. The receiver transferred it all again, and showed none of that neighbor's writes for 47 s.
- **Cause.** Only a site that covers the listed pin can continue a catch-up, and nothing could return to the previous one.
- **Fix.** Before it aborts, the coordinator lists the staged round again, with a negative pin id. A partition without a row of the lost pin stages that at once. Any other reports it lost, which aborts the catch-up.
- **Not fixed.** Once a row of the next round is joined to its hidden version, the staged round is gone, and the hidden versions are no consistent cut. That fallback then fails, and so does a new coordinator. Keeping a version for each round would need a second prepared revision of the records and of all postings.
- **Tests.** `ConnectedSitesTest.lossOfTheNextPinDiscardsNoStagedRound` and `lossOfTheSourceWithinTheNextRoundConverges`. `lossOfTheSourceWithinTheNextRoundDiscardsNoStagedRound` is expected to fail.
