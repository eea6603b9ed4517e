# One file in two sites added up its counters

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** A counter of 3 became 6 after the heal.
- **Cause:** A put became an increment by the difference. The import sent one both for a number from elsewhere and for an edit of an exported number.
- **Fix:** A put [assigns](assigned-counter-becomes-difference.md) the counter. An edit of an export is an increment with a hash of the row's `_base`, and
  concurrent increments with one hash count once.
- **Failed attempts:**
  - Replacing the observed runs by their sum, and guessing the common base of concurrent puts, lost and doubled plain increments.
  - Counting equal differences from equal states once also merged two users' edits from 5 to 6. It failed if the sites' increments differed, and after the
    16 runs that it allowed.
  - Commit 465cb022 also assigned a counter that had the row's number. An independent tester showed that an `unchanged` import then undid deletes and unsets,
    even in one site, so it was undone.
- **Later fixes:** [A counter that has the row's number](import-adds-to-equal-counter.md), and [an edit that was assigned over](imported-edit-counts-after-assignment.md).
- **Cost:** A new edit on the wire. Each imported edit keeps a run of about 40 bytes until its counter is removed, because a duplicate may be on its
  way.
- **Tests:** `RecordCopyTest`, `CounterPropertyTest`, `ImportedRowTest.importInTwoSitesSetsCounter`.
