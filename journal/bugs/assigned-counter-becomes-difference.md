# A number that was assigned to a counter became a difference

- **Found by:** three independent testers of records.
- **Cause:** An assigned number always incremented the counter by its difference from the read, whatever had happened to that base.
- **Fix:** A write to a counter is either an increment or an assignment, and its request and read alone decide which. An assignment removes the entries that it
  observed, with the usual floors, and stores its number. The value is that number plus the remaining increments. Concurrent assignments merge like registers.
  An assignment of a number that the read listed keeps those floors to itself. So two sites that each increment and then keep the counter still get the sum.

| History, from a conflict of the counter 2 and the register 7 | Before | Now |
| --- | --- | --- |
| One user discards the counter, and another sets 7 | 5 | 7 |
| Both enter 7, with `set` or in a form | 12 | 7 |
| They set 7 and 9 | 14 | A conflict of 7 and 9 |
| They set 7 and 2 | 7 | A conflict of 7 and 2 |
| One sets 7, and the other removes the field or deletes the record | 5 | 7 |

Without a conflict, an edited number stays an increment. It gets 412 if its site has removed the base, where 5, unset and saved as 3 gave -2. A number
for a field that was absent at the read conflicts with a newer counter instead of adding to it.

- **Unchanged:** If another site unsets the 5 concurrently, -2 remains, and two forms that each enter 3 in a new counter give 6. Saving the whole number
  instead would bring removed increments back, or lose one of two edits from 5 to 6.
- **Failed attempts:**
  - In commit 797c7fff, every resolving `set` replaced the observed runs by their sum, and the merge guessed a common base. That lost or doubled increments if the
    reads differed. Now nothing is guessed, and a `set` of the counter's own number leaves its runs alone.
  - Commit 95f9a796 stored the difference with a hash of its base, and counted equal hashes once. Different numbers still added up, and each kind of removal
    needed its own refusal.
  - In commit 55fa0cd4, a `set` of a listed number only discarded the others, so a concurrent removal dropped it. Two discards of one assignment each also left
    their shared increments as a value. A fourth tester found both. A fifth found that a form missed a listed `7.0`, and any listed number with a
    context of format version 2, which now gets 412.
- **Cost:** New forms of counter keys in format version 3. A form that changes a removed or assigned counter must be read again. The time was not measured.
- **Tests:** `CounterAssignmentTest`, and `CounterPropertyTest`, whose model computes every value.
