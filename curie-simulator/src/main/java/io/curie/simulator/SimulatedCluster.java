package io.curie.simulator;

import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.ClusterConfig;
import io.curie.replication.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Sites of nodes that run the production protocol code. The seed determines every event. */
final class SimulatedCluster {
  private final EventQueue events = new EventQueue();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final ClusterConfig config;
  private final Tuning tuning;
  private final List<List<SimulatedNode>> sites = new ArrayList<>();

  /** The size of a cluster. */
  record Shape(int siteCount, int nodeCount, int partitionCount, int shardCount) {}

  SimulatedCluster(long seed, Shape shape, Tuning tuning) {
    this.tuning = tuning;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(events, random.split(), this::deliver);
    config = createConfig(shape);
    for (int site = 0; site < shape.siteCount(); site++) {
      sites.add(new ArrayList<>());
      for (int node = 0; node < shape.nodeCount(); node++) {
        sites.getLast().add(new SimulatedNode(this, site, node));
      }
    }
  }

  /** Starts every node that is down, and returns whether all become ready in time. */
  boolean startNodes() {
    List<SimulatedNode> nodes = sites.stream().flatMap(List::stream).toList();
    nodes.forEach(SimulatedNode::start);
    return events.runUntil(
        () -> nodes.stream().allMatch(SimulatedNode::isReady), Duration.ofSeconds(30));
  }

  EventQueue getEvents() {
    return events;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  ClusterConfig getConfig() {
    return config;
  }

  Tuning getTuning() {
    return tuning;
  }

  List<SimulatedNode> getNodes(int site) {
    return sites.get(site);
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  private void deliver(Address source, Address destination, byte[] message) {
    sites
        .get(destination.site())
        .get(destination.node())
        .receive(source, destination.shard(), message);
  }

  private static ClusterConfig createConfig(Shape shape) {
    List<ClusterConfig.Site> sites = new ArrayList<>();
    for (int site = 0; site < shape.siteCount(); site++) {
      List<ClusterConfig.Node> nodes = new ArrayList<>();
      for (int node = 0; node < shape.nodeCount(); node++) {
        String host = "site" + site + "-node" + node;
        nodes.add(new ClusterConfig.Node(node, "zone" + node % 3, host + ":1", host + ":2"));
      }
      sites.add(new ClusterConfig.Site("site" + site, nodes));
    }
    return new ClusterConfig(sites, shape.partitionCount(), shape.shardCount(), new byte[32]);
  }
}
