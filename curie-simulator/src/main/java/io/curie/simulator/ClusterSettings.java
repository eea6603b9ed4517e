package io.curie.simulator;

import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The size, bounds and hardware of a simulated cluster.
 *
 * @param nodeCount the initial number of nodes in each site
 * @param localDelayNanos the least one-way delay within a site; the greatest is twice that
 * @param remoteDelayNanos the least one-way delay between sites
 * @param syncNanos the greatest duration of an operation on a healthy disk
 * @param hasUncachedData whether requests load their records from the disk in the background
 * @param largeInputBytes the size from which a shard passes work to its {@link Worker}
 */
record ClusterSettings(
    int siteCount,
    int nodeCount,
    int partitionCount,
    int shardCount,
    Tuning tuning,
    long localDelayNanos,
    long remoteDelayNanos,
    long syncNanos,
    CostModel costs,
    boolean hasUncachedData,
    long largeInputBytes) {
  private static final int LARGE_NODE_COUNT = 12;
  private static final int LARGE_PARTITION_COUNT = 64;

  /**
   * Returns settings with 80 ms round trips between sites and fast disks. Their backlog timeout is
   * the shortest, so that a scenario reaches a catch-up after a split of a few seconds.
   */
  static ClusterSettings of(
      int siteCount, int nodeCount, int partitionCount, int shardCount, Tuning tuning) {
    return new ClusterSettings(
        siteCount,
        nodeCount,
        partitionCount,
        shardCount,
        tuning.withBacklogTimeout(Tuning.MIN_BACKLOG_TIMEOUT),
        100_000,
        40_000_000,
        1_500_000,
        CostModel.FREE,
        /* hasUncachedData= */ true,
        Worker.LARGE_INPUT_BYTES);
  }

  ClusterSettings withCosts(CostModel newCosts) {
    return withHardware(newCosts, hasUncachedData);
  }

  /** Returns settings with which no request waits for a read from the disk. */
  ClusterSettings withCachedData() {
    return withHardware(costs, /* isUncached= */ false);
  }

  private ClusterSettings withHardware(CostModel newCosts, boolean isUncached) {
    return new ClusterSettings(
        siteCount,
        nodeCount,
        partitionCount,
        shardCount,
        tuning,
        localDelayNanos,
        remoteDelayNanos,
        syncNanos,
        newCosts,
        isUncached,
        largeInputBytes);
  }

  /**
   * Returns random settings. Small clusters are likelier, because they are cheaper to run.
   *
   * @param hasLargeSites whether each site has so many nodes and partitions that a node holds only
   *     a part of the data, and leads many partitions
   */
  static ClusterSettings draw(RandomSource random, boolean hasLargeSites) {
    int shardCount = random.nextBoolean(0.25) ? 2 : 1;
    var tuning =
        new Tuning(
            random.nextLogUniform(2 << 10, 128 << 10),
            random.nextLogUniform(512, 64 << 10),
            random.nextLogUniform(4, 2 << 10),
            random.nextLogUniform(2, 2000),
            random.nextLogUniform(64, 64 << 10),
            (int) random.nextLogUniform(64, 4 << 10),
            (int) random.nextLogUniform(24, 2000),
            128 << 20,
            random.nextBoolean(0.3) ? Duration.ofSeconds(2) : Duration.ofDays(1));
    // A third of the clusters spool nothing, so that lagging replicas need snapshots.
    tuning =
        tuning.withSpooledLogBytes(tuning.retainedLogBytes() % 3 * 4 * tuning.checkpointBytes());
    int siteCount = random.chooseElement(List.of(2, 2, 2, 3, 3, 3, 3, 3, 4, 5));
    int nodeCount = random.chooseElement(List.of(3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 6, 7));
    int partitionCount = random.nextInt(2, 5);
    if (hasLargeSites) {
      siteCount = siteCount <= 3 ? 2 : 3;
      nodeCount = LARGE_NODE_COUNT;
      partitionCount = LARGE_PARTITION_COUNT;
    }
    // Half of the sites start at the threshold, or cross it with their first added node.
    if (tuning.checkpointBytes() % 2 == 0) {
      tuning = tuning.withLargeSiteNodeCount(nodeCount + (tuning.backlogBytes() % 4 == 0 ? 1 : 0));
    }
    if (tuning.chunkBytes() % 3 == 0) {
      tuning = tuning.withBacklogTimeout(Tuning.DEFAULT.backlogTimeout());
    }
    // The load of a simulation is too low to start turns by itself.
    if (tuning.changeFeedBytes() % 3 != 0) {
      tuning = tuning.withQueryTurnMicros(500 << (tuning.retainedLogBytes() % 7));
    }
    return new ClusterSettings(
        siteCount,
        nodeCount,
        partitionCount,
        shardCount,
        tuning.chunkBytes() % 2 == 0 ? tuning : tuning.withStatusesPerRound(1),
        random.nextLogUniform(50_000, 2_000_000),
        random.nextLogUniform(2_000_000, 80_000_000),
        random.nextLogUniform(500_000, 15_000_000),
        random.nextBoolean(0.5) ? CostModel.of(random.nextLogUniform(2, 20)) : CostModel.FREE,
        /* hasUncachedData= */ random.nextBoolean(0.3),
        tuning.chunkBytes());
  }

  /** A simulation may add one site. */
  int getMaxSiteCount() {
    return siteCount + 1;
  }

  ClusterConfig createConfig(int configuredSiteCount) {
    List<ClusterConfig.Site> sites = new ArrayList<>();
    for (int site = 0; site < configuredSiteCount; site++) {
      List<ClusterConfig.Node> nodes = new ArrayList<>();
      for (int node = 0; node < nodeCount; node++) {
        nodes.add(describeNode(site, node));
      }
      sites.add(new ClusterConfig.Site("site" + site, nodes));
    }
    return new ClusterConfig(sites, partitionCount, shardCount, new byte[32]);
  }

  static ClusterConfig.Node describeNode(int site, int node) {
    String host = "site" + site + "-node" + node;
    return new ClusterConfig.Node(node, "zone" + node % 3, host + ":1", host + ":2");
  }
}
