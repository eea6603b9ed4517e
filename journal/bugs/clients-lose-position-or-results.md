# Clients lost a position, a snapshot or the results of a revert

- **Found by** independent testers who read the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `curie revert` exited with 4, "not applied", after it had reverted a page. | Each page's error was reported by itself. | It exits with 5. | `test_revert_of_two_pages_is_reported_truly` |
| Python's `revert_job` dropped the earlier pages' results at a failure. | They were only returned. | `PartialRevertError` has them. | `test_failed_revert_has_the_results_of_its_earlier_pages` |
| `read_changes("now")` missed the changes before its first `next()`. | It was a generator. | The call fetches the first page. | `test_feed_from_now_starts_at_its_call` |
| A bulk reported "not attempted" for the operation that had failed. | A key's last error replaced its first. | The first one stays. | `test_bulk_reports_the_cause_of_a_keys_first_failure` |
| After a move, Python stopped probing for a third site's versions. | It dropped all missing versions with those of the new site. | It keeps the others. | `test_move_keeps_the_missing_versions_of_a_third_site` |
| Python never connected over a link with a round trip above 1 s. | The timeouts of its connections and first probe were fixed. | They double up to 5 s if it has no failover site. | `test_client_of_one_site_connects_over_a_slow_link` |
| In a drain, a Java client's slow read of a snapshot got `snapshot_expired`. | It moved to the new site after `failoverDelay`. | It stays unless its site has failed. | `SiteSelectionTest.failingReadOfASnapshotStaysInADrainedSite` |
| In a drain, a history continued in another site. | `CursorSites` ignored its cursors. | It records them. | `CursorSitesTest.historyContinuesInItsSite` |

- **Cost:** If a drained site stops, a read of its snapshot can fail only at the request's timeout.
