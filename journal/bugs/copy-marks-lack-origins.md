# Copies of copies revived erased records, or were taken for copies of the wrong table

- **Found by** independent testers of the backups and of erasure.
- **Symptoms.**
  - `restore-table` of a dropped copy brought back a record that was erased in the original.
  - A copy of an unrelated table that reused a copy's name kept an erasure `copied`.
  - A table that had once been recovered under its own name stayed a valid target for any later backup, which revived deleted records.
- **Cause.** A mark held only two names. It did not say what the source had copied at the time of the backup, nor which backup was read.
- **Fix.** `restore-table` reads the source's origins from the backup's catalog, marks the target as a copy of each, and skips the keys that are erased in any. The mark's key has a digest of the backup's id, which the check of a same-name target compares. Only marks without that digest, such as those of 0.3.0, are still followed by name.
- **Cost.** One record in the catalog for each origin and backup that a name has received, and one `erasure.filter` for each origin and batch. A salvage without the catalog names no origins, so the [site names them](suspended-copy-escapes-erasure.md).
- **Tests.** `CopyErasureTest.copyOfADroppedCopySkipsTheKeysThatAreErasedInTheOriginal`, `copyOfATableThatReusesTheNameOfACopyIsUnrelated`, `TableCopyOptionsTest.recoveredTableIsNoTargetForALaterBackup`.
