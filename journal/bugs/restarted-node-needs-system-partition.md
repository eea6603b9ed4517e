# A restarted node served nothing while the system partition had no majority

- **Found by** an independent tester of the documented limits.
- **Symptom.** With two replicas of partition 0 down, a third node restarted, and then served none of the 52 keys that it had served before.
- **Cause.** Only a read of the system table could make a stored copy of the catalog fresh.
- **Fix.** A majority of the control members' copies does too; see [the partial cut](revoked-token-in-partial-cut.md), which also has the cost.
- **Test.** `CatalogFreshnessTest.restartedNodeAcceptsTokensWithoutTheSystemPartition`.
