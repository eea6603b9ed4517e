# A Java client of 0.2.0 cannot list tables that have a history or field types

- **Found by** an independent tester of the clients.
- **Symptoms:** `listTables()` and `curie export` of 0.2.0 retry until their timeout, and fail with `no_quorum`.
- **Cause:** Release 0.3.0 answers the old requests 13 and 14 with new response tags.
- **Status:** Open. The clients of 0.2.0 and 0.3.0 send the same hello and the same requests, so a node cannot tell them apart.
- **Rejected:** Answering with the old tags, and giving new clients their own requests. Clients of 0.3.0 would then silently see no field types and no history, which is a wrong answer in place of an error. Appending those members to the old layout has the same effect.
- **Failed attempt:** A node inferred a client of 0.2.0 from a connection that closed right after a description, and then sent its address and token the old tags, each after a frame at which the client of 0.3.0 reconnects. That served both Java clients, but [misled other clients](inferred-layout-misleads-wire-client.md), so it was undone.
- **Test:** `BinaryProtocolTest.listOfTablesHasATagThatRelease020Reads`, which is expected to fail.
- **An independent check** of both clients' code agreed that nothing on the wire tells them apart, and that a second frame cannot help. An operator could still mark a token as that of old clients. It also found that the failover probe of 0.2.0 lists the tables.
