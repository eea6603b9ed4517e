# A rejected row had already removed a field

- **Found by** an independent tester who followed leads from the code.
- **Symptoms:** `too_large`, and `lab` was gone.
- **Cause:** A change of type took two updates.
- **Fix:** It takes one. A conflict still needs one update per value, so `RecordSimulation` first runs the series in memory.
- **Cost:** One simulation for each row with a conflict; unmeasured.
- **Test:** `ImportedRowTest.rejectedRowChangesNothing`.
- **Since 0.3.0:** A row with conflicts is [one atomic write](../reimporting-exports.md) too, and the simulation is gone.
