# The losing one of two concurrent index definitions stopped serving at the heal

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** its site refused the index's queries until the winner was built.
- **Cause:** only a replacement [recorded the definition in force](restarted-node-serves-replaced-index.md), and two creations are none.
- **Fix:** each site records the first definition that it sees.
- **Cost:** one record for each index and incarnation.
- **Test:** `IndexReplacementTest.losingDefinitionServesUntilTheWinnerIsBuilt`.
