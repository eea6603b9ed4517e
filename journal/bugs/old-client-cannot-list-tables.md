# A Java client of 0.2.0 cannot list tables that have a history or field types

- **Found by** an independent tester of the clients.
- **Symptoms:** `listTables()` and `curie export` of 0.2.0 retry until their timeout, and fail with `no_quorum`.
- **Cause:** Release 0.3.0 answers the old requests 13 and 14 with new response tags. The clients of both releases send the same hello and the same requests.
- **Fix:** Their decoders differ in both directions. That of 0.2.0 fails at the new tags, and that of 0.3.0 at a topology without its last byte, which 0.2.0 never reads. Both then reconnect and repeat the request. So `TableLayouts` has two answers, each of which one release reads and the other retries: the full layout, or such a topology followed by the short layout. No choice gives either release a wrong answer. A node sends the short one to an address and token that closed a connection right after the full one, and then asked for the topology with a higher request id. A program that merely ended does not do that. The hello of 0.3.1 names its layout.
- **Rejected:**
  - The short layout alone, or with appended members. A client of 0.3.0 would silently see no field types and no history.
  - Two answers with one request id. Both releases take the first that they can decode, and fail at one that they cannot.
  - A repeated request id as the evidence. Each run of a short program repeats its ids.
- **Cost:** A client of 0.2.0 loses one connection to each node that it asks, again after ten minutes. Its other requests on those are retried; the longest write took 272 ms. A client of 0.3.0 can lose one in the same way, if it shares its address and token with one of 0.2.0, or if its process closes a client right after `listTables()` and opens another. The hello has one more byte.
- **Tests:** `BinaryProtocolTest.listOfTablesHasATagThatRelease020Reads` and `release030GetsTheHistoryAlsoBesideRelease020`. The former required the short layout in the first answer, which would have misled 0.3.0; it now reconnects like the released client.
