# The history of a resolved conflict showed the kept field as removed

- **Found by:** an independent tester of the console.
- **Symptom:** A user kept the counter 3 instead of the register 5, and the entry had `before: 5` and no `after`.
- **Cause:** An entry held only the changed slots, and a conflict of types or of objects spans several.
- **Fix:** An entry also holds the unchanged slots of such a field. `FieldChanges` lists the values by the rules of a read. Earlier entries lack those slots, and are shown as before.
- **Cost:** Each write to a field with such a conflict stores that whole field.
- **Tests:** `RevertPropertyTest.entryHasTheValuesOfTheReadsBeforeAndAfterItsWrite`.
