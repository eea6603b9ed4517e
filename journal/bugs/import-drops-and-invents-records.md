# An import dropped records above the header, and stored a second header and averages

- **Found by** an independent tester.
- **Symptoms:** Sparse records above the header were skipped as titles. `CaseNo,Age,Patient,Outcome` and `Average,,35,` became records.
- **Cause:** A record above the header needed the blanks and digits of a later one, a second header needed known titles, and a summary needed a sum.
- **Fix:** Each check now also uses what the records have in common. A line above the header is a record if it has an id of their form, or one of their values. A row with distinct words where all records have ids or numbers is a possible header. A row with a word for its id and otherwise only numbers is a row of statistics.
- **Cost:** These remain heuristics. A record of such a form is refused or rejected with a message. A header with new titles in a file without ids or numbers still equals a record.
- **Test:** `AmbiguousLayoutTest.sparseOrUnusualRecordAboveTheHeaderIsRefused`, `secondHeaderWithNewTitlesEndsTheFile` and `rowsOfStatisticsAreRejected`.
