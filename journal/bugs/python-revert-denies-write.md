# Python reported an applied revert as not applied

- **Found by** an independent tester of the clients.
- **Symptoms:** A revert whose response was lost raised `no_quorum`.
- **Cause:** The call was not marked as a write.
- **Fix:** It is one, unless it is a dry run. Its later pages stay in the first page's site, and any failure of theirs is `outcome_unknown`.
- **Cost:** A revert does not continue in a failover site; it must be repeated.
- **Test:** `test_revert_that_may_have_applied_stays_in_its_site`.
