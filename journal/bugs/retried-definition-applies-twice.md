# A retried definition undid a later one

- **Found by** an independent tester of the clients.
- **Symptom:** with one node paused for 2 s, `index.drop()` succeeded on another node, and the index was created again. When the node resumed,
  the new index was dropped. In the same way, safe writes were turned off, and a revoked token became valid again.
- **Cause:** the clients retried changes of tables, indexes and tokens, which had no idempotency key.
- **Fix:** these requests take a key, which the Java client and the command line send. An attempt derives its writes from the catalog that it
  reads, so a key per write would not do. Instead all attempts share one group of outcomes, which the first list of changes claims. An attempt
  that changes nothing, or is refused, claims it with a write that has no effect.
- **Rejected:** not retrying, which would fail an application's start whenever a node fails, and leave the same hazard to a retry by hand.
- **Cost:** one log entry for an unchanged declaration, and a new request in the binary protocol, which older sites refuse. If an attempt stops
  between two of its writes, a retry that would write something else gets `outcome_unknown`.
- **Tests:** the `late…` cases of `DefinitionOrderTest`.
