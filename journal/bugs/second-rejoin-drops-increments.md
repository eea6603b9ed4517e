# A second site's rejoin removed increments

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** A counter vanished in one site after the second rejoin.
- **Cause:** The first rejoin removed the run's sum at the fork without a trace, so the second dropped the run.
- **Fix:** A rejoin adds such sums to the archive of pruned floors.
- **Cost:** A rejoin reads each changed partition twice; not measured.
- **Test:** `SalvageMergeTest.rejoinsGiveTheSameFieldsAsAHeal`
