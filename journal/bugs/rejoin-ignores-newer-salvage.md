# A rejoin ignored a newer salvage

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Exit code 0 and "changed 0 records", although the salvage had later writes.
- **Cause:** Every rejoin of an incarnation asked for epoch 1 of its one salvage actor, which the site already had. It also read only the latest
  salvage in a directory.
- **Fix:** Salvage actors form a chain. A later salvage forks from a fenced salvage actor as from the incarnation, and the rest goes to the next one.
  A second epoch of the same actor was rejected: a closed actor has its floors pruned, so its removed increments would return. `rejoin` merges all
  salvages in the directory.
- **Cost:** One more actor in the vectors per rejoin that changes something.
- **Test:** `RejoinTest.newerSalvageAddsItsWritesToAnOlderOne`, `SalvageMergeTest.rejoinsGiveTheSameFieldsAsAHeal`
