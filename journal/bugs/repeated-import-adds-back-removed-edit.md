# A repeated import added back an edit that a user had removed

- **Found by** a check of the import's promises.
- **Symptom:** An edited export added `rash`, a user removed it, and the same file added it again. A replaced value returned as a conflict.
- **Cause:** The record kept no trace of the first import, so the second looked like a first one that is concurrent with the user's edit.
- **Fix:** An edited row ends with a delta that stores a hash of the export's id, the path and the value for each value or element that it has added (`ImportedEdits`). A row that would add one of them again is refused.
  The hashes are an element tombstone, so they replicate, no read or context has them, and a revert of the import ends them. The outcome is `FAILED` with a path, because released clients decode no new one.
- **Rejected, without code:** The history exists only in some tables, and a local file of finished imports does not follow a copy of the export.
- **Unchanged:** An import by 0.3.0 has left no hashes. Neither does an edit that the record already had when it was imported.
- **Cost:** One more delta for each edited row, and 8 bytes for each added value beside the entry itself. A record retains those of 16 imports, or of about 256 values. The time is not measured.
- **Tests:** `ReimportedFileTest.repeatedImportDoesNotAddBackARemovedEdit`, `repeatedImportRejectsAReplacedEditButNotThatOfANewExport`, `importAfterItsRevertWritesTheEditsAgain`, `ImportEvaluatorTest.undoneEditIsRefusedInAnotherSiteAfterAPruning`.
