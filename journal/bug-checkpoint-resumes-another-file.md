# An import resumed in another file

- **Found by** a review of the import's code.
- **Symptoms:** After an interruption, a file was replaced by one of equal size and modification time, as from an archive with fixed times. Its first rows were skipped, with exit code 0.
- **Cause:** The checkpoint identified its input by only those two attributes.
- **Fix:** It also has the content's SHA-256.
- **Cost:** An import reads its file once more before it starts; unmeasured. A checkpoint of 0.1.0 has no hash, and resumes as before.
- **Test:** `UneditedValuesTest.checkpointSkipsNoRowOfAnotherFileWithEqualSizeAndTime`.
