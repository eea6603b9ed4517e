# An import that started over undid deletes

- **Found by** a review of the import's code.
- **Symptoms:** After an interruption, a user deleted an imported record. The file was then copied or touched, or an option changed. The repeated import created the record again, with exit code 0.
- **Cause:** An import ignored a checkpoint whose options, content or modification time differed.
- **Fix:** It refuses such a checkpoint, and names the cause and the last finished line. The modification time no longer counts, because the hash already identifies the content.
  An export still starts over, because it writes no record.
- **Cost:** A user who corrects a file in the middle of its import must delete the checkpoint. Checkpoints of earlier releases are refused.
- **Test:** `UneditedValuesTest.interruptedImportResumesOrRefusesButNeverStartsOver`.
