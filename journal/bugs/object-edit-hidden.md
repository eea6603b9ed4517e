# An edit of a concurrent object was hidden

- **Found by:** an independent tester of the data model.
- **Symptom:** Two sites set `lab` during a split, and one then corrected `lab.result`. After the heal the other's `positive` was in no read, and no conflict
  was listed.
- **Cause:** Objects were compared by what each would display. The later dotted write masked the hidden object's own member, so both looked equal.
- **Fix:** An object that is not displayed is compared and listed with its own members first. Each shared entry shows in the displayed object or in a conflict
  inside it, so every entry is visible. A new header bit marks exact flags. For older records `hasConflicts` is computed, and the upgrade adds their list
  entries and postings.
- **Cost:** More conflicts are listed. Speed was not measured.
- **Tests:** `ObjectConflictTest.editOfAMemberDoesNotMaskThatOfAConcurrentObject`, `Version2Test.storedRecordShowsItsHiddenEdit`.
