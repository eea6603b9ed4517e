# A revocation by 0.1.0 missed a rotation in an upgraded site

- **Found by** an independent tester of upgrades.
- **Symptom.** The rotated token stayed valid in all sites after the upgrade.
- **Cause.** Release 0.1.0 revokes by deleting the credential's record, and only a revocation record ended a successor.
- **Fix.** The successor of a token from 0.1.0 names that token, and is valid only while its record exists. Rotations keep that record.
- **Cost.** Such a token stays in `token list` as `expired` until its name is revoked. A credential's definition gains an item; successors stored without it
  behave as before.
- **Test.** `Version1TokenTest`.
