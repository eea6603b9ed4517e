# Each retried opening occupies a snapshot until its lease ends

- **Found by** an independent tester who read the clients.
- **Symptom:** After eight lost responses, the ninth attempt gets `overloaded`.
- **Cause:** An opening has no idempotency key, and draws a new id for its pin.
- **Status:** Open. No answer is wrong, and the lease frees the snapshots.
- **Rejected, without code:** Deriving the pin's id from a key. A retry reads `as_of` after the first attempt's pin, so it would claim writes that the snapshot lacks, and a late failure of the first attempt would remove the pin of the second. The pin would have to store `as_of` and its attempt.
- **Test:** `test_lost_responses_of_one_opening_occupy_one_snapshot`, which is expected to fail.
- **Tried and undone:** The coordinator shared one pin among the attempts with one idempotency key. A tester showed that two tokens with equal keys then shared a snapshot, which lacked an acknowledged write, and that a site of 0.3.0 refused the Java client's keyed opening. Both are worse than an occupied snapshot. Another attempt needs the credential in the key's scope, and a fallback for older sites.
