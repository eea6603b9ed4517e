# One merged record of over 15 MB failed every backup and salvage

- **Found by:** A developer, with a test of `restore-table`.
- **Symptom:** `backup create` exited with `invalid_response`.
- **Cause:** A page is one Base64 string, and the command's JSON parser limited strings to 20 million characters.
- **Fix:** The parser has no such limit.
- **Cost:** None.
- **Test:** `RecoveryTest.conflictingObjectLargerThanARequestIsCopied`
