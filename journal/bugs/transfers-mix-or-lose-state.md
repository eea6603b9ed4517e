# Imports and exports mixed two runs, or removed unseen fields

- **Found by** independent testers who read the import and the export.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An emptied `_extra` cleared all fields without a column. | It counted as the removal of each. | The row is rejected. | `DamagedExportTest.emptiedExtraClearsNoField` |
| Two imports of one file shared a checkpoint and the rejected rows. | Only exports had a lock. | Both use `TransferLock`. | `ResumedImportTest.secondImportOfAFileIsRefusedWhileTheFirstRuns` |
| A small export that resumed with another restriction mixed both views. | Only its cursors named the restriction, and it had none. | The checkpoint always has one. | `ResumedImportTest.exportStartsOverWithAnotherRestriction` |
| An export resumed after a restore, and kept lost records. | Only a sample of 100 records could show a restore. | The checkpoint names the site's incarnation. | `ResumedImportTest.resumeRejectsExactlyTheRowsThatARestoreHasRemoved` |
| An import whose token ended did not say that it had written rows. | Only `forbidden` got that message. | `unauthenticated` gets it too. | `ResumedImportTest.importWhoseTokenEndsSaysThatRowsWereWritten` |
| Each `export --consistent` that ended before its first checkpoint left a snapshot open. | The next run did not know it. | The checkpoint is written at the opening. An export to a pipe closes its snapshot at a signal. | `SnapshotCommandsTest.exportThatEndsBeforeItsFirstPageLeavesOneSnapshot` |

- **Cost:** An export reads one more record. One that 0.3.0 has begun starts over.
