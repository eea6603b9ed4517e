# The label rows of a survey's export became records

- **Found by** an independent tester of the clients.
- **Symptom:** `Response ID` and `{"ImportId":"_recordId"}` were stored as cases, with exit code 0.
- **Cause:** Only a row of units was expected below the header.
- **Fix:** A first row without an id or a number is rejected if it has a question below a title such as `Q1`, or another spelling of the key's title. So is a first or second row of column ids.
- **Cost:** A first record with a name for its key, no number, and a question below such a title is rejected once. Labels without any of these signs are still a record.
- **Test:** `MisalignedFileTest.labelRowsOfASurveyAreRejected`.
