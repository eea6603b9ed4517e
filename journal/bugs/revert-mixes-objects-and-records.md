# A revert moved a value into another object or record

- **Found by:** independent testers of the core and of the features.
- **Symptom:** The `positive` of a measles test appeared in a conflicting mumps test. A deleted patient's fields appeared in a record that was created again while the history was off.
- **Cause:** A member belongs to an object by its dot, and a restored one got a new dot. Only history entries could block a restoration.
- **Fix:** In a field with several objects, the revert writes the whole object again. An entry of the record that the history does not explain, or whose removal it does not explain, counts as a foreign write.
- **Cost:** Each history entry also holds the record's existence entries.
- **Tests:** `RevertScenarioTest.restoresAMemberIntoItsOwnObject`, `restoresNothingInARecordThatWasCreatedAgainWithoutHistory`, `restoresNothingAfterADeleteWithoutHistory`.
