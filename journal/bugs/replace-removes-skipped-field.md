# `--replace` removed a skipped field

- **Found by** an independent tester of the clients.
- **Symptoms:** `--replace --skip caseNotes` of a CSV file removed `caseNotes`.
- **Cause:** Only the title in lower case was protected.
- **Fix:** Stored fields match `--skip` in any spelling.
- **Cost:** None known.
- **Test:** `UneditedValuesTest.replaceKeepsASkippedFieldWithCapitalLetters`.
