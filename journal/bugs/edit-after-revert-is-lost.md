# A write from a form that was open during a revert was lost

- **Found by:** an independent tester of the features.
- **Symptom:** An unset or a delete was acknowledged, and the restored value stayed. Setting a counter to 7 gave -93.
- **Cause:** A revert writes under new dots, which an older context has not observed.
- **Fix:** A revert that adds entries also writes one existence entry, `Existence.REVERT`. If a context lacks it, `UnreadRevert` refuses a delete, and each edit that would leave an unread entry in its field, with 412.
- **Rejected:** A row for each reverted key in the partition needs its own pruning, and protects only the site of the revert.
- **Cost:** A reverted record has about 15 more bytes. A form that was open must be read again. A marked record that was reverted no longer disappears with its last field.
- **Tests:** `RevertScenarioTest.refusesTheWritesThatARevertAfterTheirReadWouldDefeat`.
