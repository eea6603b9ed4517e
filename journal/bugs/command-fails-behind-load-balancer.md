# A command failed behind a load balancer although no site had applied its write

- **Found by** an independent tester of the clients.
- **Symptoms:** `curie update` exited with `Curie-Site names another site` if a load balancer spread its requests over two sites, or switched between two of them. It worked in 0.3.0.
- **Cause:** The command took the first 421 as final.
- **Fix:** It retries under the same name up to 20 times, which reaches the site through a load balancer that spreads requests. It then asks for the name again, but only if the first site can have recorded none of the command's writes, because a bulk is repeated under its key.
- **Cost:** A switch delays the write, or its error, by 2 s.
- **Test:** `ApiClientTest.firstWriteFollowsALoadBalancer`, `repeatedBulkDoesNotFollowALoadBalancer`.
