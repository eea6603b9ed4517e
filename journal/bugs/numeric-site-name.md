# `--site 1` selected the site named `2`

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `salvage` stopped the wrong site.
- **Cause:** Digits were always an index.
- **Fix:** A name takes precedence.
- **Cost:** None.
- **Test:** `ClusterFileTest`
