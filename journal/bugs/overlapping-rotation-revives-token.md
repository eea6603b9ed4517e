# An overlapping rotation made an expired token valid again

- **Found by** following a lead of an independent tester of the tokens.
- **Symptom.** Two rotations of one name overlapped in one site, with grace periods of 0 and 24 hours. Both succeeded, and the old token stayed valid.
- **Cause.** Both wrote the record `expiry/HASH`, and the later write won.
- **Fix.** Each expiry has its own record, `expiry/HASH/MILLIS`, and the earliest applies. Format version 2 reads such keys correctly.
- **Cost.** One more small record for each shortened grace period, until the token is removed.
- **Test.** `CatalogFreshnessTest.overlappingRotationsKeepTheShorterGracePeriod`.
