# "More shards" failed after changes of nodes or addresses

- **Found by:** Independent testers of the upgrades.
- **Symptom:** The emptied site was never created, or its link stayed down.
- **Cause:** The manual lacked `curie site rebuild`. Also, a coordinator assumed that a silent site had its own configured endpoints, and so never
  sent them.
- **Fix:** The manual has the step, and a coordinator sends its nodes until the other site confirms them.
- **Cost:** Updates to a silent site include the node list.
- **Test:** `EndpointAnnouncementTest`
