# An erasure destroyed a record of a table that reused the name of a copy

- **Found by** an independent tester of the disks and of erasure, before the release.
- **Symptom.** A copy `staging` of `cases` was dropped, and the name was used for other data. During a split, `curie erase cases 17` in one site destroyed the `staging/17` that the other had acknowledged. A copy of another table under that name also lacked every key that was erased in `cases`.
- **Cause.** `erase` repeated the erasure in each former copy in which its own site had no such record, and `restore-table` repeated its source's erasures. An erasure belongs to a name and a key, so it outlasts a drop.
- **Fix.** Both repetitions are removed. An erasure changes only the table that the operator names.
- **Rejected.** Asking all sites first leaves a race with the creation of the table, and still makes the key unusable under that name. Refusing the reuse of names breaks what 0.3.0 recommends. The real remedy is [a purge of a key's former values](erasure-stays-copied.md) that does not erase the key.
- **Cost.** Until that remedy, the state was `copied` even for a copy that never held the key.
- **Tests.** `CopyErasureTest.erasureLeavesTheKeyUsableInATableThatReusesTheNameOfACopy` and `copyOfAnotherTableInheritsNoErasures`.
