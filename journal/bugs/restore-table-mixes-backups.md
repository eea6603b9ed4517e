# A second `restore-table` mixed two backups

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The copy had the union of both, and the documented undo revived removed data.
- **Cause:** To be repeatable, the command merged into whatever the table held.
- **Fix:** It first checks that every record of the table is one of the backup's, or a part of one.
- **Cost:** A repetition reads the table and the backup once more; not measured.
- **Test:** `RecoveryTest.restoredTableKeepsTypesAndConflictsAndSkipsErasedKeys`
