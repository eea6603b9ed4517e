# A keep refused every context of format version 2

- **Found by:** an independent tester of the upgrade, as a lead.
- **Symptom:** `keep` of a marked record got 412, with no delete since its read.
- **Cause:** Such a context does not say whether its read saw the mark, and was taken not to have.
- **Fix:** A delete removes a prefix of each actor's dots. So the read saw the mark if the record is unchanged, or still has each actor's oldest entry.
- **Cost:** One scan of the record for such a context. Other changes still give 412.
- **Test:** `KeepTest.contextOfVersion2KeepsARecordOnlyIfItsReadSawTheDelete`.
