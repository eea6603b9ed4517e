# A record that repeated column titles ended an import

- **Found by** an independent tester of the fixes of imports.
- **Symptom.** Under `case_id,fever,cough,rash`, the row `c2,fever,cough,` was refused as a second header.
- **Cause.** The check for a header with a renamed key ignored the digit in the key's cell.
- **Fix.** Such a row is a record, unless it has the key's title.
- **Cost.** A second header was [missed](second-header-with-digits-missed.md) if its key had a new title with a digit.
- **Test.** `RowReaderTest.recordMayRepeatColumnTitles`.
