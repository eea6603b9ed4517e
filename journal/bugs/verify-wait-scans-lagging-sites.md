# `curie verify --wait` read every record while a site lagged

- **Found by** reading the code, in a search for the cause of a comparison that [had not ended after 229 s](../five-sites-of-40.md#the-second-attempt). That run did not use `--wait`, and its cause stays unknown.
- **Symptom.** After an overload or a split, nearly all partitions have unequal hashes. The command then scanned them in all sites, at about a minute per million records, long after the sites had converged and its timeout had passed.
- **Cause.** Each round named the differing keys, although only the last round's report is shown.
- **Fix.** Rounds before the timeout compare only the hashes of such a table. One further round after the timeout names the keys.
- **Cost.** Sites that do differ are hashed once more.
- **Test.** `VerifierTest.waitScansOnlyAfterItsTimeout`
