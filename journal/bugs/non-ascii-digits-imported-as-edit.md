# A number that a spreadsheet had read from non-ASCII digits was imported as an edit

- **Found by** an independent tester of the clients.
- **Symptoms:** `０２１３４` was overwritten with `2134`.
- **Cause:** One test accepted all Unicode digits and the next only ASCII ones, so the texts seemed to be different numbers.
- **Fix:** Both texts get ASCII digits before they are compared.
- **Cost:** None.
- **Test:** `EditedCellsTest.reformattedCellIsRejected`.
