# An import resumed in another file

- **Found by** a review of the import's code.
- **Symptoms:** After an interruption, a file was replaced by one of equal size and modification time, as from an archive with fixed times. Its first rows were skipped, with exit code 0.
- **Cause:** The checkpoint identified its input by only those two attributes.
- **Fix:** It has the content's SHA-256 instead, and [refuses another file](restarted-import-undoes-deletes.md).
- **Cost:** An import reads its file once more before it starts; unmeasured.
- **Test:** `UneditedValuesTest.interruptedImportResumesOrRefusesButNeverStartsOver`.
