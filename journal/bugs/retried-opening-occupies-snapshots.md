# Each retried opening occupied a snapshot until its lease ended

- **Found by** an independent tester who read the clients.
- **Symptom:** After eight lost responses, the ninth attempt got `overloaded`.
- **Cause:** An opening had no idempotency key, and drew a new id for its pin.
- **Fix:** The clients and the command send a key. The coordinator gives each attempt with the same key, lease and versions the pin and the `as_of` of the first. A failed attempt removes the pin only if no other one may have returned it.
- **Rejected, without code:** Deriving the pin's id from the key. A retry reads `as_of` after the first attempt's pin, so it would claim writes that the snapshot lacks.
- **Cost:** The keys are in the coordinator's memory. If it changes between two attempts, the first pin stays until its lease ends, even if that attempt fails. The Java client's opening needs a node of 0.3.1.
- **Tests:** `test_lost_responses_of_one_opening_occupy_one_snapshot`, `RepeatedOpeningTest`, `SnapshotLeasesTest`.
