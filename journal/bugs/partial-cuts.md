# One cut link stopped a site's replication or a third of its writes

- **Found by** independent testers of histories and of disks.
- **Symptoms:** a cut between the coordinator and one node stopped all epochs. A node without links to other sites, or a cut between two coordinators,
  stopped replication in both directions. A cut between two nodes made each refuse the writes for the other's partitions.
- **Cause:** Raft keeps a leader that reaches a majority, but reports, announcements, writes and streams each need one direct link.
- **Fix:** `RelayNetwork`, below all protocols, pings a silent peer through other nodes and uses the first route that answers. Every protocol
  already tolerates the loss and reordering of a change of route.
- **Not chosen:** moving leaderships away from such a node. Each protocol would need its own detector, both ends of a cut link look equally
  guilty, and a gateway also needs leaders with which it shares no group.
- **Cost:** one map lookup for each message sent and received, and about five pings a second for each silent shard that still gets messages. A relay
  decodes and encodes what it forwards. None of that is measured. A shard trusts a relay, which has the cluster's secret, to name the sender.
- **Test:** `PartialCutTest`.
- **Follow-up:** a relayed link was only logged. After 5 s the status is now `degraded` and lists it, and `node ok-to-stop` refuses the node that a majority needs as its relay.
