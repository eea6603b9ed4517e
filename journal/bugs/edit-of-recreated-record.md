# An export's edits applied to another record with its key

- **Found by** an independent tester of the clients.
- **Symptoms:** Ada's row marked Bob as deceased, after her key had been deleted and used again.
- **Cause:** `_base` had only digests of values.
- **Fix:** A context starts with a hash of each existence entry's time and sequence, and `_base` has their digests. A row that would write is rejected
  if none remains. A record's body could not carry them, because earlier clients read its end as the surviving edit.
- **Cost:** 5 bytes per context and 16 characters per row. Reads hash one more entry; unmeasured. Files of earlier releases are not checked.
- **Test:** `ImportedRowTest.rowOfRecreatedRecordIsRejected`.
- **Since 0.3.0:** The partition checks that the [export's context](../reimporting-exports.md) observed the record's creation.
