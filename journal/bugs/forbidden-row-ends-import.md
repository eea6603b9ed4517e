# One row outside a token's `where` ended an import

- **Found by** an independent tester of the connectors.
- **Symptoms:** The import stopped after 4,500 of 20,000 rows, although its dry run rejected only that row.
- **Cause:** `forbidden` counted as an error of the whole request, also in the result of one operation.
- **Fix:** Such a row is previewed. That rejects it, or ends the import if the token may not import at all. Accepting the code for each row would not do, because the client reports a refused part of a split bulk in the same way.
- **Cost:** One more request for a batch with such a row.
- **Test:** `ResumedImportTest.rowOutsideTheTokensWhereIsRejected`.
