# One file in two sites added up its counters

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** A counter of 3 became 6 after the heal.
- **Cause:** A put became an increment by the difference.
- **Fix:** A put replaces the observed counter by an assignment, a run that records the replaced value. Equal concurrent assignments count once, and
  different ones add their differences as before. Letting the latest win would drop an edit, and keeping every assignment would grow without bound.
- **Cost:** A new form of counter key. Two users who edit 5 to 6 in two sites get 6, as in one site. An import that is concurrent with a removal keeps
  its whole value, not only its difference.
- **Test:** `RecordCopyTest.concurrentCopiesOfOneCounterValueCountOnce`, `ImportedRowTest.importInTwoSitesSetsCounter`.
