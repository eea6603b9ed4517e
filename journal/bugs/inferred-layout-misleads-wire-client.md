# A client of the wire protocol got an unrequested frame, and a table without its options

- **Found by** an independent tester of the clients, before a release had the bug.
- **Symptom:** A client that opened one connection per task got a `Topology` with the request id -1, and then a description without history or field types.
- **Cause:** The attempt to serve [Java clients of 0.2.0](old-client-cannot-list-tables.md) inferred that release from an ordinary close.
- **Fix:** The attempt is undone, with its member of the hello, because a wrong answer is worse than the old client's error.
- **Rejected:** A narrower inference, such as from a repeated request id. The protocol lets a client choose its ids and close at any time, so a correct client can send whatever that of 0.2.0 sends.
- **Test:** `BinaryProtocolTest.clientThatReconnectsAfterEachListGetsOnlyFullResponses`.
