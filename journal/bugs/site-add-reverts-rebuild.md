# `site add` undid `site rebuild`

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The wiped site waited for a removed node.
- **Cause:** Every file got the first file's list of sites.
- **Fix:** The site is appended to each file's own list.
- **Cost:** None.
- **Test:** `NodeConfigTest.siteAdditionKeepsTheFoundersOfARebuiltSite`
