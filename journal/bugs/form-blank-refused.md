# A blank input failed the whole form

- **Found by:** an independent tester of the data model.
- **Symptom:** `""` for an absent counter or set got 400, and for `address.city` under `address: null` 409.
- **Cause:** Types and ancestors were checked before the input was.
- **Fix:** A blank input ignores its declared type, and ancestors are checked only if the input writes something.
- **Cost:** None.
- **Tests:** `ReadScopeTest.blankMembersOfANullFieldWriteNothing`, `ApiConformanceTest` (`unchanged_and_blank_inputs`).
