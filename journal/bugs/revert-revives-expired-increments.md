# A revert brought back increments that an earlier revert had cancelled

- **Found by:** an independent tester of the reverts.
- **Symptom:** A user added 7, and a job added 100 and was reverted. After `history_days`, a job of the same name added 5 and was reverted, which gave 107.
- **Cause:** Each revert rebuilt the job's subtractions from the history alone. So it dropped the parts whose increments had expired, and also left them out of a restored assignment.
- **Fix:** `CounterRevert` first reads the job's subtractions, in the record and in what the job's resets removed. Whatever a part cancels beyond the history's increments counts as one more increment of the job.
- **Cost:** None; a subtraction keeps its limit on parts.
- **Tests:** `RevertExpiryTest`.
