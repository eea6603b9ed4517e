# A retry applied again in another site

- **Found by** an independent tester of the clients.
- **Symptoms:** Behind a load balancer that switched sites, or with the URLs of two sites, the Python client's counters exceeded its acknowledged increments.
- **Cause:** Clients took a URL for a site, and only one site knows an idempotency key. The command line had the same flaw behind a load balancer.
- **Fix:** Each response has the header `Curie-Site`, and a node refuses a request that names another site with 421. The Python client names the site in every request, and keeps the name once an attempt may have applied. The command line names it in each record write to a `--url`.
- **Rejected:** Checking the status of each URL once, as the Java client does. A load balancer can switch after the check.
- **Cost:** One header in each response, one request to `/healthz` for each site of a Python client, and one status request before a command's first write to a single URL. Nodes of earlier releases ignore the header. Another process that repeats a caller's key through a load balancer does not know the first site.
- **Test:** `HttpApiTest.runsOnlyARequestThatNamesItsSite`, `ApiClientTest.writeIsNotRepeatedInAnotherSiteBehindALoadBalancer`, `test_url_of_another_site_gets_no_request` and the two tests of a load balancer in `test_retries.py`.
