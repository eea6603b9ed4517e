# A resumed import truncated rejected rows that had been corrected

- **Found by** an independent tester of the clients.
- **Symptoms:** The file of rejected rows lost 7 of its 300 rows, and ended inside a row.
- **Cause:** The checkpoint had only the file's size, and a resume truncated any longer file to it.
- **Fix:** The checkpoint has a checksum of those bytes. An edited file stays as it is, and further rows go to a new one, whose name the import prints. Moving the edited file was tried first, but the final message then named a file that did not exist.
- **Cost:** A resume reads the file of rejected rows.
- **Test:** `ResumedImportTest.resumeKeepsRejectedRowsThatWereCorrected`.
