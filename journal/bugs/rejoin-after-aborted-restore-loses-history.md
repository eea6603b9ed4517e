# A rejoin after an aborted restore lost history entries

- **Found by** an independent tester of the operator's tools.
- **Symptom.** After an interrupted `backup restore`, a rejoin merged 200 writes, but the entries of 94 were missing in every site. The pages said `complete`, and a revert left those records.
- **Cause.** A restore adds history rows when it stages them, and they stay hidden after an abort. The rejoin's backup of the site included them, so the merge took them for present and sent no renamed rows.
- **Fix.** A backup or salvage omits each history row whose write its partition has not applied. The rejoin's row then replaces the hidden one.
- **Test.** `HistoryScenarioTest.rejoinAfterAnAbortedRestoreBringsTheHistory`.
