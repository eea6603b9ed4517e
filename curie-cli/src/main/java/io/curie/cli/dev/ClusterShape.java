package io.curie.cli.dev;

import io.curie.control.layout.Placement;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The properties of a local cluster that are fixed at its creation.
 *
 * @param nodeCount the initial number of nodes in each site
 * @param basePort the first of the cluster's ports, or {@link #ANY_PORT}
 */
public record ClusterShape(
    int siteCount, int nodeCount, int partitionCount, int shardCount, boolean tls, int basePort) {
  /** Selects a free port range. */
  public static final int ANY_PORT = 0;

  private static final int PARTITIONS_PER_SHARD = 4;

  public ClusterShape {
    checkMinimum("sites", siteCount, 1);
    if (nodeCount != 1 && nodeCount < Placement.REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "nodes is %d; it must be 1, or at least %d"
              .formatted(nodeCount, Placement.REPLICA_COUNT));
    }
    checkMinimum("shards", shardCount, 1);
    checkMinimum("partitions", partitionCount, 1);
    checkMinimum("base-port", basePort, ANY_PORT);
  }

  /** Returns a plain-text cluster with one shard per node, on free ports. */
  public static ClusterShape of(int siteCount, int nodeCount) {
    return new ClusterShape(
        siteCount, nodeCount, getDefaultPartitionCount(nodeCount, 1), 1, false, ANY_PORT);
  }

  public static int getDefaultPartitionCount(int nodeCount, int shardCount) {
    return PARTITIONS_PER_SHARD * nodeCount * shardCount;
  }

  ClusterShape withSiteCount(int newSiteCount) {
    return new ClusterShape(newSiteCount, nodeCount, partitionCount, shardCount, tls, basePort);
  }

  ClusterShape withBasePort(int newBasePort) {
    return new ClusterShape(siteCount, nodeCount, partitionCount, shardCount, tls, newBasePort);
  }

  static void checkMinimum(String name, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s is %d; the minimum is %d".formatted(name, value, minimum));
    }
  }

  /** Returns the nodes that {@code site} has when it is created. */
  List<NodeId> listInitialNodes(int site) {
    return IntStream.range(0, nodeCount).mapToObj(node -> new NodeId(site, node)).toList();
  }
}
