# `curie verify` passed although the digests differed

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Exit code 0 with other types or erasures in two sites.
- **Cause:** It reported only what a scan shows.
- **Fix:** A partition whose digests differ is a difference, with both methods.
- **Cost:** None.
- **Test:** `VerifierTest.reportsDigestsThatDifferAlthoughTheScansAgree`
