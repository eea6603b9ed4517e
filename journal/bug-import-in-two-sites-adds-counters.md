# One file in two sites added up its counters

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** A counter of 3 became 6 after the heal.
- **Cause:** A put became an increment by the difference.
- **Fix:** The difference gets a run of its own, with a hash of its amount and of the increments that it observed. Runs with one hash count once. A
  first fix replaced the observed runs by their sum, and guessed the common base of concurrent puts; an independent tester showed that it lost and
  doubled plain increments. Letting the latest put win would drop an edit.
- **Cost:** A new form of counter key. Two users who edit the same 5 to 6 in two sites get 6, as in one site. The runs cannot be merged while a
  duplicate or a removal may be on its way, and each enlarges every context, so a counter keeps 16. Later puts add up as before.
- **Test:** `RecordCopyTest`, `ImportedRowTest.importInTwoSitesSetsCounter`. `RecordCopyTest.longEqualSeriesOfCopiesCountOnce` is expected to fail.
