# A file counted twice if one site had reached its number by increments

- **Found by:** an independent tester of the import.
- **Symptom:** One site incremented a counter to 10 in a split, and both sites imported 10. The heal gave 20.
- **Cause:** A row with the stored number wrote nothing, so nothing told the other site that its number included those increments.
- **Fix:** Such a row stores a conditional floor: any assignment of that number includes the increments that the row's read saw. It is no value, so it undoes no removal, and it fails no
  precondition unless it changes the counter. It is pruned once those increments are removed. An assignment of another number gets them added, as it would without the row.
- **Failed attempt:** [An assignment](import-in-two-sites-adds-counters.md) survived concurrent deletes.
- **Rejected:** Refusing the row leaves the same sum, and refuses repeated imports.
- **Cost:** A new kind of entry in format version 3. An unchanged row with a counter takes a write request. It stores the counter's runs once per imported number, unless the counter has no increments. The time was not measured.
- **Tests:** `RecordCopyTest.copyCountsOnceIfOneSiteHasReachedItsNumberByIncrements`, `copyOfAnEqualNumberUndoesNoDelete`, `salvagedCopyOfAnEqualNumberCountsOnce`, `CounterPropertyTest`,
  `ImportedRowTest.importInTwoSitesSetsCounterThatOneHasIncremented`.
