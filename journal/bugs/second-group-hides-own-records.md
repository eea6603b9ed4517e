# A second group hid a user's own records, and broke their edits

- **Found by** an independent tester of the clients and access control, before the release.
- **Symptom:** a clinic's writer who could also read another region got 404 for their own records. With a national group, the records of a multi-get, query or scan had other hidden fields than their writes, so deletes got 412.
- **Cause:** one group applied to each request, and fewer limits counted as more records, also if the records were disjoint. [An earlier fix](second-group-breaks-safe-writes.md) repeated only gets with another group.
- **Fix:** a `Restriction` can be a union, and the replica chooses its member for each record. A write needs one member that permits all of it. The repeated get is deleted.
- **A tester of that fix** found that a read without a context still had one member's hidden fields, so conflicts were omitted, and that an export marked a visible field as hidden. Such a read now hides what all permitting members hide.
- **Cost:** reads and logged writes carry the restrictions of all groups that add a record or a field. A query that names a field which one of them hides gets `forbidden`, unless its `where` excludes those records.
- **Test:** `GroupUnionTest`.
