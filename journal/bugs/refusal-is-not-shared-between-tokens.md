# A refused write applied when another token retried it

- **Found by** an independent tester of the clients, before the release.
- **Symptom:** one worker got 412. A second worker with the same `where` retried the key and applied it, while the first kept getting 412.
- **Cause:** a restricted token's outcomes belonged to its name, and only applied writes were shared.
- **Fix:** outcomes belong to the restriction. Tokens with equal restrictions see the same records, so they can share refusals and batches too.
- **Cost:** a user whose groups change between two attempts counts as another caller.
- **Test:** `RestrictedAccessTest.tokensWithEqualRestrictionsShareARefusal`.
