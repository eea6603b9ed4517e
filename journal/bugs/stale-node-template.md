# `node add` copied a removed node's configuration

- **Found by** independent testers of upgrades and of security.
- **Symptom:** after node 0's removal, a new node got the retired secret, or lacked a site that had been added since. In the second case it
  joined, led partitions, and stopped the replication with that site.
- **Cause:** `node add` and `node replace` always copied node 0's file, but other commands update only the nodes that `cluster.json` lists.
- **Fix:** they copy the file of a listed node. It has no cost.
- **Test:** `NodeCommandsTest`, which changes the secret between the removal and the replacement.
