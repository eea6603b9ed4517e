# An assigned counter counted a discarded increment twice

- **Found by** `LiveValuesPropertyTest`, at seed 2954.
- **Symptom:** A `set` of the read number 3 gave 4, after an opposite discard had brought back an increment of 1.
- **Cause:** The read number came from a form's base, which stood for the discarded increment. The assignment replaced that base, and included only the runs that the read had displayed.
- **Fix:** A new assignment or base also includes the stored runs that the observed ones include.
- **Test:** `CounterAssignmentTest.assignmentOfAFormsNumberIncludesTheDiscardedIncrementsThatReturn`.
