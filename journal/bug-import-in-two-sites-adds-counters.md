# One file in two sites added up its counters

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** A counter of 3 became 6 after the heal.
- **Cause:** A put became an increment by the difference. The import sent one both for a number from elsewhere and for an edit of an exported number.
- **Fix:** A put [assigns](bug-assigned-counter-becomes-difference.md) the counter. An edit of an export is an increment with a hash of the row's `_base`, and
  concurrent increments with one hash count once.
- **Failed attempts:**
  - Replacing the observed runs by their sum, and guessing the common base of concurrent puts, lost and doubled plain increments.
  - Counting equal differences from equal states once also merged two users' edits from 5 to 6. It failed if the sites' increments differed, and after the
    16 runs that it allowed.
  - In commit 55fa0cd4, a row that equaled its record wrote nothing. An independent tester showed that its site's increments then added to the other site's
    assignment. Such a row now assigns its counters, unless it is from an export of the table: `--replace` would then rewrite every record with a counter.
- **Cost:** A new edit on the wire, and a write for each unchanged row with a counter. Each imported edit keeps a run of about 40 bytes until its counter is assigned or removed, because a duplicate may be on its
  way. Two exports with an equal `_base`, as from one idle site, count as copies of one.
- **Tests:** `RecordCopyTest`, `CounterPropertyTest`, `ImportedRowTest.importInTwoSitesSetsCounter`.
