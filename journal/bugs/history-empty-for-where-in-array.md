# A token's history was empty if its `where` named a member of an array

- **Found by** an independent tester of access control.
- **Symptom:** the token could read and write the record, but its history was empty and `complete`.
- **Cause:** only the entries at or below the field proved a write's access, and an array is one register above it.
- **Fix:** the registers of the field's ancestors count too.
- **Cost:** none.
- **Test:** `HistoryAccessTest.limitContinuesIntoTheObjectsOfAnArray`.
