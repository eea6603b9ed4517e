# `site retire --url` retired a site that another one relayed

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A running site became `rolled_back`.
- **Cause:** A site checked only its direct link, and with `--url` the command asks only one.
- **Fix:** Coordinators tell each other which incarnations they hear.
- **Cost:** A few bytes per update.
- **Test:** `RejoinTest.siteThatAConnectedSiteHearsIsNotRetired`
