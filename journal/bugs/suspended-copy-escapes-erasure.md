# A suspended `restore-table` could hide a record from an erasure

- **Found by** a review of the code, and reproduced with a proxy that holds the check for erased keys.
- **Symptoms.**
  - The target was dropped and created again meanwhile. The copy wrote into the new table, whose records counted as unrelated until it ended.
  - A second run ended the mark. The first then wrote a record that had been erased since its check.
  - A copy from a salvage without the catalog brought back a record that was erased in the original of its source.
- **Cause.** The command marked its target only at its start and end, and took the origins only from the backup.
- **Fix.** It checks its mark after each batch. It marks a replaced target and fails. If another run has ended the mark, it sets it again, and erases in the target what it has written of keys that are erased by now. Without a catalog, it asks the site for the source's origins.
- **Cost.** One read of the catalog for each batch. A status between the other run's end and that batch can still say `purged` too early.
- **Tests.** `CopyErasureTest.suspendedCopyStopsAndMarksATableThatHasReplacedItsTarget`, `suspendedCopyKeepsNoRecordThatWasErasedBeforeAnotherRunEnded`, `copyFromASalvageWithoutTheCatalogSkipsTheKeysThatAreErasedInTheOriginal`.
