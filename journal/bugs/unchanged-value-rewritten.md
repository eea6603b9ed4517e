# An unchanged value undid another user's edit

- **Found by:** two independent testers of the data model.
- **Symptom:** A removed field returned after `set` in a table without safe writes, after `set` with a large read's context, and after a form whose JSON library
  had reformatted a number (`[38.50]` to `[38.5]`, `38` to `38.0`).
- **Cause:** The first path skipped the comparison, the second guessed, and forms only tried to append zeros to a whole register.
- **Fix:** `set` compares in every table, and gets 412 where a large read cannot tell. Forms compare canonical numbers on both sides.
  The comparison in `set` was [a mistake](equal-set-dropped.md), and only forms still compare.
- **Cost:** Reads scan numbers and arrays. A form cannot change only a number's text; `set` can.
  Reading an array of 500,000 times `38.50` took 78 to 105 ms instead of 7 to 24 ms, in three alternating runs on a busy machine.
- **Tests:** `ReadScopeTest.unchangedInputsUndoNoRemoval`, `reformattedNumberIsUnchanged`.
