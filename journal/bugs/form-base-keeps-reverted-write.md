# Forms gave a reverted counter wrong numbers

- **Found by:** independent testers of the reverts and of the core, with fuzzers.
- **Symptom:** A form that was concurrent with a revert kept the job's increments. The revert of a job's form brought back a counter that a user had removed, and a repetition turned 2004 into 5. A revert also dropped a user's base, so a concurrent removal left 2 instead of 502.
- **Cause:** A base was only a number. The history omitted it while it had no effect, so the planner guessed its author from its amount, and no merge could tell a revert from a removal.
- **Fix:** A base lists the writes that its number is the sum of (`BaseTerms`), and the history keeps it. A revert removes the job's bases, and writes a `Cancellation` of the job's writes, which each read applies to the other bases. `CounterHistory` derives the bases that the job had replaced: a base lasts as long as its form's increment.
- **Failed attempts:** With included floors as the test, a base replaced one whose number it had not read. After a rejoin, a base of the history named its runs by their old names, and so counted them twice.
- **Second fix:** A revert wrote no cancellation if its site had already removed the counter. The first revert now does, although it changes no value there.
- **Rejected:** Voiding every concurrent base is simpler, but gives the bare difference if a removal is concurrent too.
- **Cost:** A base has about 12 more bytes for each run, also in contexts and in the history. A cancellation stays until the next form or reset if a user's base has read the job's writes.
- **Limit:** A base that the job's form had replaced is restored only if it has an effect by then. So if a removal is concurrent with both the user's form and the revert, the entered number returns only with a repetition.
- **Tests:** `RevertPropertyTest`, whose model now has forms, `FormRevertTest` and `SplitFormRevertTest`.
