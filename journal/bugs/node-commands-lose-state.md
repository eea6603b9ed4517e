# Node commands reused ids, dropped host names, and could not end a drain

- **Found by** an independent tester of the operator's tools, from the code.
- **Symptoms:** Once a node's directory was gone from the administrator's machine, `node add` gave a removed node's id to a new one, or failed on a live node's id.
  `renew-certificate` without `--host` dropped a load balancer's name, which locked its clients out. Only the HTTP API could end a drain.
- **Cause:** The id came from the directories alone, and the certificate's names from the configuration and the options alone.
- **Fix:** `cluster.json` keeps `removed_node_ids`, and `node add` skips those, the listed nodes and the founders. A renewal keeps the previous names unless it has
  `--drop-earlier-hosts`. `node drain --cancel` sends the `node.add` that ends a drain.
- **Cost:** A node's former address stays in its certificate by default. An earlier release's removal of an added node is known only by its directory.
- **Test:** `NodeCommandsTest`, `NodeConfigTest.renewalKeepsEarlierHostsUnlessTheyAreDropped`.
