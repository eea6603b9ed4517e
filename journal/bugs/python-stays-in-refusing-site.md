# A Python client stayed in a failover site that lacked its token or table

- **Found by** a comparison of the Python client with the Java client's bugs.
- **Symptoms:** Every request failed, although a third site was ready.
- **Cause:** Only transient errors moved the client.
- **Fix:** `unauthenticated` moves it at once, and unknown tables or indexes after the failover delay without a success. It searches the sites in cyclic order.
- **Cost:** A failed-over client that names only an unknown table moves on.
- **Test:** `test_client_leaves_a_failover_site_that_refuses_it`.
