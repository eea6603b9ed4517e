# The history rows of an aborted restore became visible

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** A site staged a backup and aborted its restore. The origin was then rolled back, and gave the same dots to other writes. That site alone listed 7 entries for 6 writes.
- **Cause.** A restore stores history rows when it stages them, and they are hidden only while their dots are unapplied. Nothing removed them after an abort.
- **Fix.** Before it admits anything, the advance that ends the restore removes each row of the backup's actors whose dot is unapplied. It does so in steps of 128, which can repeat after a restart.
- **Cost.** The partition applies nothing else during the removal; not measured. The rows of a restore by the command of 0.3.0 stay until they expire: a replica that replays its abort must equal one whose checkpoint follows it.
- **Test.** `HistoryScenarioTest.abortedRestoreLeavesNoHistoryRow`, `rowOfAnAbortedRestoreStaysHiddenWhenAnotherWriteGetsItsDot`.
