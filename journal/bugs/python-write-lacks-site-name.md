# The Python client applied a write twice if a load balancer answered `/healthz` itself

- **Found by** an independent tester of the clients.
- **Symptoms:** A new client's first increment counted in two sites after a switch. Also, the first use of a caller's key after a switch failed for 10 minutes.
- **Cause:** The client took a response without `Curie-Site` as final, sent the write without a name, and retried it with the new site's. A key was bound to a site before anything was sent.
- **Fix:** The client then asks `/v1/status`, and does not retry an unnamed write under a name that it learns later. A key is free again once all its attempts were refused.
- **Cost:** One more request when such a client starts.
- **Test:** `test_write_stays_in_its_site_if_a_load_balancer_answers_health_checks`, `test_unused_key_follows_a_load_balancer`.
