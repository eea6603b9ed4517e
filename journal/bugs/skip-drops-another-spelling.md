# `--skip rh` also dropped `Rh`

- **Found by** an independent tester of the clients.
- **Symptoms:** A JSON Lines row with both members lost both, with exit code 0.
- **Cause:** Options match any spelling of a name, but JSON members and exported fields differ by case.
- **Fix:** Such a row is rejected, and such a CSV export refused, unless `--skip` names both. A row with only one spelling has it skipped, as documented.
- **Cost:** One of two such fields cannot be skipped alone.
- **Test:** `UneditedValuesTest.skipDropsNoSecondFieldWithAnotherSpelling`.
