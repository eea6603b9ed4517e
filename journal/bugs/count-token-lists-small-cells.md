# A count token listed single patients by a field that it was not given

- **Found by** an independent tester of access control.
- **Symptom:** an equality on `hiv_status` with groupings on the token's own fields returned cells of one record.
- **Cause:** small groups were omitted only if a grouping named a field that the token lacked.
- **Fix:** they are omitted if an equality names one too. An aggregate of 1 to 4 numbers counts as small.
- **Cost:** such counts have fewer groups, and say `suppressed`.
- **Test:** `GatewayTest.countTokenGetsNoSmallCellOfAnEqualityOnAnotherField`.
