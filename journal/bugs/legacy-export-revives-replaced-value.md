# An export of 0.1.0 revived a replaced value

- **Found by** the developer of the fixes for [respelled numbers](respelled-number-counts-as-edit.md) and imported resolutions, which need new digests.
- **Symptoms:** A file wrote 38.50 as 38.5, or chose one value of a conflict. If a user had since replaced or removed that value, it returned.
- **Cause:** Such a `_base` has one digest of each field's exact values. The row's value matched none, so it counted as an edit.
- **Fix:** If every digest matches the row or the record, no field changed in both, and the merge is exact. Otherwise the row may write only
  fields whose exported value the table still has, and is rejected if it needs more. Trying other spellings could not cover arrays or conflicts.
- **Cost:** In such an export, a real edit of a field that also changed in the table is rejected instead of merged. A new field can be rejected too. [A later fix](legacy-export-edits-refused.md) narrows both.
- **Since 0.3.0:** Such a `_base` is [refused](../reimporting-exports.md) (`ImportedRowTest.rowWithAnInvalidContextOrAnEarlierBaseIsRejected`).
