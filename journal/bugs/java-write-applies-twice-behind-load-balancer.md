# The Java client could apply a write in two sites behind a load balancer

- **Found by** the fault scenarios that Java, Python and the command line share.
- **Symptoms:** The response of an increment was lost, and the nodes' advertised address then led to another site. The retry succeeded there.
- **Cause:** A connection checked its site only if its address was not in the topology. The first connection of a client with one URL checked nothing either, so a write could precede the knowledge of its site.
- **Fix:** Every connection checks its site before its first request.
- **Cost:** One round trip for each new connection.
- **Test:** `test_write_stays_in_its_site_if_nodes_advertise_the_load_balancer` in `test_shared_faults.py`.
