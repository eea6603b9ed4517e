# `curie verify` passed without checking indexes or tokens

- **Found by:** An independent tester of the operator's tools, from the code.
- **Symptom:** A second simultaneous verify succeeded although the shards had refused it. A revocation that had not replicated was no difference.
- **Cause:** A refusal counted as a replica that is down, and tokens were not read.
- **Fix:** The site answers `overloaded`, which the command retries. A verify of all tables compares the tokens' names, roles and tables.
- **Cost:** One more request per site.
- **Test:** `NodeScenarioTest.verificationFailsWhileAnotherIsRunning`, `VerifierTest.reportsARevocationThatHasNotReplicated`
