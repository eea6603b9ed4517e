# One failed read disabled the key filter until a restart

- **Found by** an independent tester of the storage, from the code.
- **Symptom:** After a transient read error, reads of absent keys stayed slower.
- **Cause:** The scan that fills the filter ended for good at any failure.
- **Fix:** It resumes after 65,536 further reads that it would have saved, so a lasting bad block costs little.
- **Test:** `KeyFilterTest.damagedBlockPostponesTheScanAndExcludesNoKey`.
