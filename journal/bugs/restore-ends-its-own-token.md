# A restore ended its own token and suspended the successor

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the backup held a rotation of the admin token that the cluster had never received. The restore ended with `unauthenticated`, and neither token could repeat it.
- **Cause:** the merge expires the old token, and a restore suspends each token that only the backup holds.
- **Fix:** the command refuses such a backup before it changes anything, and asks for an admin token with another name.
- **Rejected:** exempting the successor, as a rejoin does. A backup can be old, so the lost site may have ended that token since.
- **Cost:** the command reads the backup's catalog once more.
- **Test:** `LossOfAllSitesTest.restoreRefusesToEndItsOwnToken`.
