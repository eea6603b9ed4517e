# A revoked token kept working during a partial cut

- **Found by** an independent tester of security.
- **Symptom.** In a site of five nodes, two nodes lost their links to two others. A node on one side still served a token 40 s after its revocation on the other.
- **Cause.** A shard that could not read the system table renewed its copy for as long as it reached the control group. It took "I cannot read the table" for
  "nobody can change it".
- **Fix.** A copy has a version, the system partition's change position. A change of definitions is acknowledged only once a majority of the control members has
  it on disk. A shard that cannot read the table takes the newest copy of such a majority (`CatalogQuorum`).
- **Rejected.** Asking the table's remaining replica: it may lack the last commit. Copies in memory only: after a power failure a majority would agree on an old one.
- **Cost.** Each change of definitions forces a checkpoint on the first shard of each control member, and ends with `outcome_unknown` if no majority completes it in 10 s.
  Not measured. The stored copy gains its version.
- **Test.** `CatalogFreshnessTest`.
