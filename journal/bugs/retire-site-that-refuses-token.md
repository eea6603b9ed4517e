# `site retire` retired a serving site that did not know the token

- **Found by** an independent tester of the backups.
- **Symptom.** The token was created during the cut. The command exited with 0, and the writes of the site that was cut off never arrived.
- **Cause.** Any error of the status request counted as a stopped site.
- **Fix.** The statuses 401 and 403 end the command with an error.
- **Test.** `SiteRetirementTest.siteThatRefusesTheTokenIsNotRetired`.
