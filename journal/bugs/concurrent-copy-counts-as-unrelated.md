# An erasure was `purged` while a copy held the record

- **Found by** an independent tester of erasure.
- **Symptom.** One site created a dropped copy again, and crashed before that replicated. Another then copied a table to that name. `curie erase` exited with 0, and the copy still served the record.
- **Cause.** The creation raised a number, and a mark with a lower one counted as that of a dropped table. Numbers cannot order concurrent events.
- **Fix.** The creation rewrites the marks that it has read as `former`, with the contexts of those reads. A concurrent mark survives, and wins. The numbers are gone.
- **Cost.** One read and one write of the catalog for each mark.
- **Test.** `ConcurrentCopyTest`.
