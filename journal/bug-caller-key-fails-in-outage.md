# Writes with the caller's key fail during the first site's outage

- **Found by** an independent tester of the clients.
- **Symptoms:** They get `no_quorum` although the client has failed over.
- **Cause:** Only the first site knows which keys it has applied.
- **No fix is possible:** Take two histories. In one, an earlier process sent an increment with the key K; the first site saved it and failed before
  it answered or replicated. In the other, K was never sent. A new process now sends K. It and all reachable nodes have the same state in both, but
  must not apply the write in the first and must in the second. Removing the duplicate after the heal would need every key to replicate and to outlive
  any outage, and could not take back an answer to `require`. The manual also promises the first site. The error now names the cause and the way out.
- **Cost:** The bug stays.
- **Test:** `FailoverTest.writesWithCallerKeyDuringOutageOfFirstSite`, expected to fail.
