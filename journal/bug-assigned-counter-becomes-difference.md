# A number that was assigned to a counter became a difference

- **Found by:** two independent testers of records.
- **Cause:** An assigned number always incremented the counter by its difference from the read, whatever had happened to that base.

| History | Before | Now |
| --- | --- | --- |
| Of the counter 2 and the register 7, one user discards the counter and another sets 7 | 5 | 7. Across sites, the `set` writes a resolution that keeps the counter. |
| Both enter 7, with `set` or in a form | 12 | 7: equal differences from one state count once |
| In one site, one sets 7, and the other then enters 9, removes the field or deletes the record | 14 or 5 | 412. Across sites this is still open. |
| 5 is read, unset in the same site, and saved as 3 | -2 | 412 |
| An absent field is read, incremented by 3, and set to 5 | 8 | A conflict, as across sites |

- **Unchanged:** If another site unsets the 5 concurrently, -2 remains, and two forms that each enter 3 in a new counter give 6. Both follow the rule that an edit
  is an increment. Saving the whole number instead would bring removed increments back, or lose one of two edits from 5 to 6.
- **Failed attempt:** In commit 797c7fff, the `set` replaced the observed runs by their sum, and the merge guessed a common base. An independent tester showed
  that this lost or doubled increments if the reads differed. The property test had skipped exactly those merges.
- **Cost:** A form that changes a removed counter must be read again.
- **Tests:** `CounterAssignmentTest`.
