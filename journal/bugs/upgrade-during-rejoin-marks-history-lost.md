# An upgrade during a rejoin marked its history as lost

- **Found by:** an independent tester of the history.
- **Symptom:** A rejoin of 0.3.0 had admitted its records when the sites were upgraded. After the repeated rejoin, all histories were incomplete although no entry was missing, and later jobs' reverts failed.
- **Cause:** The upgrade counted a gap of 0.3.0 as missing unless its actor was retired, and a rejoin retires its actors only at its end.
- **Fix:** The rejoin must be repeated anyway. If its site may lack history of a salvage actor that the salvage has, it now admits an epoch although it has no new write, with the missing entries and their coverage. That also brings the entries back if the first rejoin's site was lost with them.
- **Failed attempt:** A site exempted the gaps of its own salvage actors. An independent tester of the operations showed that the rejoin can run in another site, and a rebuilt site was exempted without having the rows.
- **Cost:** Such a repetition uses one more salvage actor.
- **Tests:** `HistoryScenarioTest.repeatedRejoinBringsTheHistoryThatItsSiteLacks`.
