# The salvage of a second branch was refused

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** The second `rejoin` exited with 1, and its site's own writes were in no site.
- **Cause:** An incarnation had one salvage actor, which can hold one branch.
- **Fix:** [The next salvage actor](rejoin-ignores-newer-salvage.md) takes the other branch. Salvages that differ in uncommitted writes needed [a later fix](second-salvage-is-refused-whole.md).
- **Cost:** None measured.
- **Test:** `RejoinTest.salvagesOfTwoBranchesBothRejoin`
