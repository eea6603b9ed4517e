# A revoked token received records through a long poll on a paused node

- **Found by** an independent tester of security.
- **Symptom.** After a pause of 9 s, a waiting change feed request returned a record written 3 s after its token's revocation.
- **Cause.** The gateway checked the token again before responding, but against a copy of the catalog that had expired. Other reads had no second check.
- **Fix.** The response of every read waits until a fresh copy accepts its token.
- **Cost.** One more lookup per read, not measured. A read that ends on a node without a fresh copy gets `no_quorum`.
- **Test.** `GatewayTest.withholdsResultOfReadUntilCatalogIsFresh`.
