# A recreated table lost the indexes that another site used

- **Found by** an independent tester of earlier suspicions. A later one suspected the two races below.
- **Symptom:** In a split, one site wrote a table's first record, and another dropped and created it. After the heal, queries got `unknown_index`.
- **Cause:** A recreation deleted the old indexes, although a write that the drop had not seen could still arrive.
- **Fix:** It waits until all sites have the drop and their earlier writes are here (`SiteBarrier`), and checks again that the table is empty. If a site is cut off,
  or that takes 6 s, the indexes stay. A second copy of each definition protects them from a concurrent deletion without competing with a replacement.
- **Rejected:** Hiding the indexes until a concurrent write arrives. A record does not tell whether its write preceded the recreation.
- **Also fixed:** A remote drop that arrived during a recreation left the table dropped after a 200. A recreation with the default setting could replace a concurrent explicit one.
- **Cost:** A recreation took 2.0 to 2.1 s with two idle sites (three runs). In a split, the new table has the old indexes, even one that another site drops meanwhile.
- **Tests:** `DefinitionOrderTest.concurrentWriteRestoresTheIndexesOfRecreatedTable`, `recreationDefeatsARemoteDropThatArrivesMeanwhile` and the cases around them.
