# A node was ready after a salvage had stopped it

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `/readyz` answered 200 while every request failed.
- **Cause:** The epoch register, which stands for the majority, still answers.
- **Fix:** A stopped shard is not ready.
- **Cost:** None.
- **Test:** `ReadinessTest.salvagedNodeIsNotReady`
