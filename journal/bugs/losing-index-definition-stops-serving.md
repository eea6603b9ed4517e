# The losing one of two concurrent index definitions stopped serving at the heal

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** its site refused the index's queries until the winner was built.
- **Cause:** only a replacement [recorded the definition in force](restarted-node-serves-replaced-index.md), and two creations are none.
- **Fix:** without a record, a shard whose copy of the catalog has not expired keeps the definition that it has served, until the site records its switch. A first attempt had every site record each new index. Those extra writes shifted the simulator's runs, and four tests then failed: two of `SlowStoreTest`, `UnknownPeerTest`, and a refusal in `OutageScenarioTest` that took 92 ms instead of at most 50. Those runs were not traced.
- **Cost:** a node that restarts during that rebuild refuses the index's queries until it ends.
- **Test:** `IndexReplacementTest.losingDefinitionServesUntilTheWinnerIsBuilt`.
