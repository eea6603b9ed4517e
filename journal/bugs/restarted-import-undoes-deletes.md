# An import that started over undid deletes

- **Found by** a review of the import's code.
- **Symptoms:** After an interruption, a user deleted an imported record. The file was then copied or touched, or an option changed. The repeated import created the record again, with exit code 0.
- **Cause:** An import ignored a checkpoint whose options, content or modification time differed.
- **Fix:** It refuses such a checkpoint, and names the cause and the last finished line. The modification time no longer counts, because the hash already identifies the content.
  An export still starts over, because it writes no record.
- **The first fix was incomplete.** It told the user of a corrected file to remove the finished rows and delete the checkpoint. But a malformed line ended the import without a last checkpoint, so in a black-box test
  that procedure created 5,000 of 14,500 deleted records again. With generated keys, no row could be removed at all. The import now finishes its rows in flight at such a line, and its checkpoint has a hash of the
  header and the finished rows. A file that still has those resumes. After a crash the whole file must be unchanged, because no hash covers the rows that were in flight.
- **Cost:** A user who changes options or finished rows in the middle of an import must delete the checkpoint. Checkpoints of earlier releases are refused.
- **Test:** `UneditedValuesTest.interruptedImportResumesOrRefusesButNeverStartsOver`, `ImportOperationsTest.correctedFileResumesAfterTheWrittenRows`.
