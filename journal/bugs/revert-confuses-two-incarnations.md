# A revert lost a value that two incarnations of a site had restored

- **Found by** the simulator, in seed 4 with reverts, once it checked the reverted values after a site's wipe.
- **Symptom:** a revert removed the job's value and did not restore the former one. It reported no `kept` field, and a repetition changed nothing.
- **Cause:** the planner named an entry by its site, sequence and time, so that a rejoin would not change the name. But a restored value keeps its time, and a rebuilt site counts its sequences from 1 again. Two copies could so have one name, and the planner took the later one for already restored.
- **Fix:** two names are equal only if their actors are, or if a rejoin may have renamed one to the other. If one write has removed two such copies, the revert restores one.
- **Cost:** none.
- **Tests:** `RevertScenarioTest.restoresAValueThatTwoIncarnationsHaveRestoredWithEqualSequences`, `restoresOneCopyOfTheConcurrentRevertsOfTwoIncarnations`.
