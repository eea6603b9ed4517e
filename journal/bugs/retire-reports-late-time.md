# `site retire` reported too late a time

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Lost writes were reported as replicated, by 42 s for each silent site.
- **Cause:** The lag was subtracted from the time after all sites had been asked.
- **Fix:** It is subtracted from the time before its own request.
- **Cost:** None.
- **Test:** `SiteRetirementTest`
