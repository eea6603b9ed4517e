# A date bucket counted free text

- **Found by** an independent tester of the data model.
- **Symptom:** `2027-01-03 or 2027-02-10` and `2027-01-03T99:99:99Z` were counted under 2027-01-03 instead of `null`.
- **Cause:** a label depended on the first 11 characters alone, so that a count could sum a whole day from the leaves' summaries.
- **Fix:** `DateBucket` validates the whole text, and a count sums only postings with equal values.
- **Cost:** a bucketed count now takes one step per distinct timestamp instead of one per day, so over unique timestamps its work follows the
  record count. Plain dates take the same steps as before. The time was not measured.
- **Test:** `DateBucketTest.labelsOnlyIsoDates`; `QueryModelTest` compares counts with those labels.
