# Forms gave a counter a number that nobody entered

- **Found by:** an independent tester, from a known limit.
- **Symptom:** One site's form changed 5 to 3 while another site cleared the field, and the counter became -2. Two forms that each entered 3 in a new counter gave 6. Neither listed a conflict.
- **Cause:** A form stored only the difference from its read, also from an absent counter.
- **Fix:** A number for an absent counter is an assignment. A form's difference also stores its **base**: an assignment of the number that was read, which includes the observed increments.
  It changes nothing while those remain, and stands for them after a concurrent removal. It has no effect beside a proper assignment, so a difference still adds to a concurrent `set`.
  The next difference replaces it. Histories and reverts ignore a base that changes no value, and a revert of the counter removes it.
- **Rejected:** An ordinary assignment as the base would conflict with a concurrent `set`, refuse a second form of the same read, and block reverts.
- **Failed attempt:** A discard names entries by their write, so discarding a base also discarded the run that its write had started. `CounterPropertyTest` found that, and a base now has its own kind of source.
- **Cost:** A new form of counter key, and one more entry in the record and its contexts for each such counter. Differences that 0.3.0 stored have no base, and neither has the edit of an export, which the manual defines as a plain increment.
- **Tests:** `CounterAssignmentTest`, `FormRevertTest`, and `CounterPropertyTest`, whose model has bases.
  The simulator's `FieldChecker` still took every form's number for an increment, and so refused the new sums. It now computes the value of each assignment and base, and checks all values of a counter's conflict.
