# An import overlooked a removal that met another change

- **Found by** a second independent tester of the clients.
- **Symptoms:** An unset counter returned, and the clearing of a changed value was dropped, both as `updated`.
- **Cause:** The baseline did not show which fields had been exported.
- **Fix:** It has a digest of each path, and both rows are rejected. A record that was deleted and created again needed
  [another fix](edit-of-recreated-record.md).
- **Cost:** `_base` grows by 8 characters per field.
- **Test:** `ImportedRowTest.removalThatMeetsAnotherChangeRejectsTheRow`.
