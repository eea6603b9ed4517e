# A rejoin could not tell a repeated batch's original from a later write

- **Found by** the review of [the previous fix](repeated-batch-keeps-removed-increment.md), and an independent tester's fuzzer, which got 110 wrong records among 254 with event times. The rejoin listed all of them.
- **Symptom.** After a rollback to images from the middle of a batch, values that the restored site had removed or discarded returned, and a form that another site had received counted the batch twice.
- **Cause.** Nothing named the original's dots if other writes had come between the image and its commit. Resolutions, and the floors inside replicated assignments, named only the repetition.
- **Fix.** A commit of several partitions stores its first sequence if it starts a counter run or has an event time, the two cases that a timestamp does not identify. The rejoin reads that. It also adds a copy of each resolution that has observed the repetition, with the same choice about the original. A replicated assignment or base gets the original's floor through a conditional floor that names it, so its dot stays, and a concurrent removal still applies.
- **Limits.** Each partition keeps the last 16,384 such commits of an incarnation, because an image can have any age and a commit leaves no other trace. For an older one, or one of 0.3.0, the rejoin decides what it did before, and lists the other records. It also lists a record with two concurrent resolutions of one field. A repetition by 0.3.0 has stored no fingerprints, so nothing identifies its entries.
- **Rejected.** A mark in each entry would last as long as the entry, but changes the layout of totals and stamps.
- **The checker** no longer excuses the records that a rejoin lists. It still allows two ids for one value, and two entries in a history: each history has shown its own dot to clients before the rejoin.
- **Cost.** One more delta of about 60 bytes in each partition of such a commit, and up to about 0.5 MB for each partition and incarnation. The part `batches` of a partition's state has version 5. The rejoin reads a partition once more if that has a repeated commit.
- **Tests.** `RolledBackBatchTest`.
