# `curie verify` passed although the sites had different tokens of one name

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom:** a token that was revoked and created again in a cut-off site counted as equal to the old one.
- **Cause:** the command compared only names, roles and tables.
- **Fix:** `credential.list` returns a digest that also covers hashes, fields and expiries. It is compared if both sites send one.
- **Cost:** none.
- **Test:** `VerifierTest.reportsAnotherTokenOfTheSameName`, `CatalogScenarioTest.tokenDigestDiffersUntilTheSitesHaveTheSameTokens`.
