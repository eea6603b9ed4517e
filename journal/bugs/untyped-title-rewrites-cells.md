# An export whose titles had lost their types rewrote unedited cells

- **Found by** an independent tester of the clients.
- **Symptom:** Below `age` instead of `age:number(.)`, each 70 became `"70"`, and hid a later correction.
- **Cause:** A column without a type holds strings, and a string differs from the exported number.
- **Fix:** A string is rejected if it is the text of the exported value, or has the form of its type. `--type` decides.
  Such a title is also normalized, so `caseNotes` named a second field. A new field is rejected if it is another spelling of one that has lost its column, while the table has the exported value.
- **Cost:** Changing a title's type to `string` no longer converts its column.
- **Tests:** `DamagedExportTest.titlesWithoutTypesTurnNoValueIntoAString`, `titleWithoutItsTypeNamesNoSecondField`.
