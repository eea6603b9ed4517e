# A concurrent form undid the revert of a counter for good

- **Found by:** an independent tester of the fix of forms and counters.
- **Symptom:** One site reverted a job's increment of 100, while a form in another changed 105 to 106. The counter was 106 instead of 6, also after a repeated revert.
  A form was also accepted although its counter had been assigned since the read.
- **Cause:** The base of the form's difference includes the job's increment, and stands for it once that is gone. The revert took the base for a foreign assignment, and `Baseline` for the unchanged counter.
- **Fix:** A revert removes a base that adds exactly the job's writes. `Baseline` also compares the counter without its bases.
- **Replaced:** The number was right only after a repeated revert, so [another mechanism](form-base-keeps-reverted-write.md) has replaced this rule of the revert.
- **Failed attempt:** A third revert restored the base that the second had removed.
- **Cost:** A form also gets `precondition_failed` if a concurrent removal has reached its site since the read, as in 0.3.0.
- **Tests:** `FormRevertTest` and `CounterAssignmentTest.baseDoesNotHideAnAssignmentSinceTheRead`.
