# Writes with the caller's key fail during the first site's outage

- **Found by** an independent tester of the clients.
- **Symptoms:** They get `no_quorum` although the client has failed over.
- **Cause:** Only the first site knows which keys it has applied.
- **No fix is possible:** Take two histories. In one, an earlier process sent an increment with the key K; the first site saved it and failed before
  it answered or replicated. In the other, K was never sent. A new process now sends K. It and all reachable nodes have the same state in both, but
  must not apply the write in the first and must in the second. Removing the duplicate after the heal would need every key to replicate and to outlive
  any outage. It would also not suffice: if the write has `require: absent`, the first site may have created the record while the second answers 412, and one key must have one result.
  A client's own history does not help, since any other process may have sent K. Keys that the client generates do fail over, because it knows where it sent them.
  Both releases' manuals promise the first site. The error names the cause and the way out.
- **Cost:** It is a documented [limit](../limits-of-the-fault-model.md).
- **Test:** `FailoverTest.writeWithCallerKeyFailsUntilTheFirstSiteReturns`.
