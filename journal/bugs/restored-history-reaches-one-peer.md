# Restored history stayed in one peer after the loss of the restoring site

- **Found by** the developers, in the code.
- **Symptom.** One site had fetched the restored entries, and listed all 151. The other stayed incomplete for good.
- **Cause.** A range that was given up was pulled once from each incarnation, and the second site had asked the first before the restore.
- **Fix.** A leader's status lists its missing ranges. A site pulls again from a peer that no longer lacks all of its own range. Each pull narrows that range to the peer's, so the pulls end.
- **Cost.** A status grows by one byte, and by up to about 15 for each missing range.
- **Test.** `HistoryScenarioTest.restoredHistorySpreadsAfterTheLossOfTheRestoringSite`.
