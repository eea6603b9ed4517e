# One write with many postings stopped two nodes

- **Found by** an independent tester of resource limits, after the journal had suspected it.
- **Symptom:** A key of 1 KB with 1,024 terms in each of 64 indexes exhausted 256 MiB of heap.
- **Cause:** The bound on postings ignored the key that each one repeats.
- **Fix:** Beyond 128 KiB of copies of its key, a record has one overflow posting. The upgrade replaces stored postings.
- **Cost:** Every query of the index reads such a record. Keys of up to 126 bytes are never affected.
- **Test:** `IndexMigrationTest.longKeyWithManyTermsHasOnePosting` and `storedPostingsOfLongKeyAreReplaced`.
