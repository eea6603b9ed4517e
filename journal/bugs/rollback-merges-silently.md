# A rolled-back site merged silently after many leaders

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** After 64 coordinators and 128 leaders in a split, both sites were `healthy` and differed, and acknowledged writes vanished.
- **Cause:** Terms, branches and restarts were trimmed by count, and an unknown id counted as a match.
- **Fix:** Terms and restarts are trimmed only up to what every site has acknowledged. Branches are never trimmed: acknowledgments say nothing about
  contexts, backups and disk images, which can be of any age. They are stored in pages of 128, so a new leader still writes one small record.
- **Cost:** About 15 stored bytes per leadership that writes, for good. A new command tag; old entries still trim.
- **Test:** `LongHistoryTest.rollbackIsDetectedAndBothBranchesRejoin`, `TermHistoryTest`
