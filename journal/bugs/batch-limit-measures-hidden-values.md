# A batch's size limit measured hidden values

- **Found by** an independent tester of access control.
- **Symptom:** 13 padded batches gave the exact size of a hidden field, or of another region's record.
- **Cause:** whole records were added up and compared with a fixed limit, before the access check.
- **Fix:** an inaccessible record counts as 0 and is then refused. Hidden bytes count in whole multiples of 64 KiB. Ignoring them would have let one batch load 400 MiB, and a random limit would have yielded to repetition. Restricted writes have a new tag, so old logs replay unchanged.
- **Cost:** a batch of such a token can load up to 6.25 MiB more.
- **Test:** `RestrictedAccessTest.batchLimitMeasuresNeitherHiddenValuesNorOtherRegions`.
