# A batch that met a full disk kept its keys locked

- **Found by** an independent tester of the core.
- **Symptom:** Once two of three disks were full, gets of the keys of the batches in progress failed with `overloaded`, and no snapshot opened, until space was freed.
- **Cause:** A leader refused every step of a batch for lack of space, including those that end an attempt.
- **Fix:** Only the steps that store a new intent or outcome need space. The others use the disk's reserve.
- **Test:** `FullDiskBatchTest`.
