# An import resumed under another `--job`

- **Found by** an independent tester of the connectors.
- **Symptoms:** A revert of that job left the rows of the first run.
- **Cause:** The checkpoint compared `ImportOptions`, which lack the attribution.
- **Fix:** The checkpoint stores the job and the user, and a refusal names them.
- **Cost:** A checkpoint of 0.3.0 has neither, and is accepted.
- **Test:** `ResumedImportTest.resumeNeedsTheSameJob`.
