# The count of a snapshot's leaf could overflow

- **Found by** an independent tester of the storage, in the code. Only a unit test has shown it.
- **Symptom:** More than 16,383 postings of one partition in one leaf gave a wrong count.
- **Cause:** The count carried into the cell's tags. A stored leaf is far smaller, but the rewind of a snapshot can add any number of postings to one.
- **Fix:** A full cell is continued in another one.
- **Test:** `PartitionCountsTest`.
