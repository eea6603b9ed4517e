# The history rows of an aborted restore became visible

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** A site staged a backup and aborted its restore. The origin was then rolled back, and gave the same dots to other writes. That site alone listed 7 entries for 6 writes.
- **Cause.** A restore stores history rows when it stages them, and they are hidden only while their dots are unapplied. Nothing removed them after an abort.
- **Fix.** Before it admits anything, the advance that ends the restore removes each row of the backup's actors whose dot is unapplied. It does so in steps of 128, which can repeat after a restart.
- **Cost.** The partition applies nothing else during the removal; not measured. The advance leaves the rows of a restore by 0.3.0, because a replica that replays its abort must equal one whose checkpoint follows it. The leader removes those with a command of its own, `RemoveHiddenHistory`, which also scans each history once after the upgrade.
- **Test.** `HistoryScenarioTest.abortedRestoreLeavesNoHistoryRow`, `rowOfAnAbortedRestoreStaysHiddenWhenAnotherWriteGetsItsDot`.
