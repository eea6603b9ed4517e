# A rejoin from a deposed leader revived a removed value

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** One half of another site's update was merged.
- **Cause:** Reverting an uncommitted removal also restored what a catch-up had removed.
- **Fix:** The salvage joins the record before each such write with the catch-up's rows, and omits what an admitted one removes.
- **Cost:** The stopped replica holds those records in memory.
- **Test:** `SalvagedRemovalsTest.omitsTheEntriesThatAnAdmittedCatchUpRemoves`
