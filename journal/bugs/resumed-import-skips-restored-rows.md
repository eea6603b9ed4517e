# A resumed import skipped rows that a restore had removed

- **Found by** an independent tester.
- **Symptoms:** It reported 541 created records and exited with 0, but 40 of them did not exist.
- **Cause:** The checkpoint was accepted if at least half of 100 sampled rows were in the table.
- **Fix:** The checkpoint holds the versions of the writes that no later write has followed, and a resume sends them in `Request.After`. One version would not do, because concurrent writes fall on both sides of a backup. The sample remains, because a drop invalidates no version.
- **Cost:** A checkpoint holds up to one version for each row in flight. After a rotation of the secret, only the sample is checked.
- **Test:** `ResumedImportTest.resumeIsRefusedIfARestoreHasRemovedFewRows`.
