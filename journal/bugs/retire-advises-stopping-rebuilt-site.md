# `site retire` advised stopping a rebuilt site

- **Found by** an independent tester of the backups, in the last step after the loss of all sites.
- **Symptom.** A rejoin had already retired the former incarnation, and the command said only "stop that site first". An operator who obeyed would have retired the live site.
- **Cause.** The message assumed that the running incarnation was meant.
- **Fix.** It says that no former incarnation is left, and the runbook exempts a rejoined site.
- **Cost.** None.
- **Test.** `SiteRetirementTest.incarnationThatServesBehindACutIsNotRetired`.
