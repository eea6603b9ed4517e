package io.curie.runtime;

import io.curie.protocol.FormatVersion;
import java.util.List;
import java.util.random.RandomGenerator;

/** The identity, configuration and host services of one shard, all confined to its thread. */
public record Environment(
    Address address,
    ClusterConfig cluster,
    Tuning tuning,
    Clock clock,
    Scheduler scheduler,
    RandomGenerator random,
    Network network,
    Worker worker,
    SiteClock siteClock) {
  public Environment(
      Address address,
      ClusterConfig cluster,
      Tuning tuning,
      Clock clock,
      Scheduler scheduler,
      RandomGenerator random,
      Network network,
      Worker worker) {
    this(address, cluster, tuning, clock, scheduler, random, network, worker, new SiteClock(clock));
  }

  /** Creates the environment of a host without a second thread. */
  public Environment(
      Address address,
      ClusterConfig cluster,
      Tuning tuning,
      Clock clock,
      Scheduler scheduler,
      RandomGenerator random,
      Network network) {
    this(
        address,
        cluster,
        tuning,
        clock,
        scheduler,
        random,
        network,
        new Worker(clock, Worker.LARGE_INPUT_BYTES, Runnable::run, task -> scheduler.defer(task)));
  }

  /**
   * Returns whether a message with tags of the {@link FormatVersion} {@code version} may be sent to
   * {@code destination} now. A relay can turn the result false again, so ask for each message.
   */
  public boolean canSend(Address destination, int version) {
    return network.getRouteVersion(destination) >= version;
  }

  /**
   * Returns whether every present and future node of this site has {@code version}, so that logs
   * and state transfers may hold its tags. Shards learn that at different times, and a restart can
   * forget it briefly, so the application of a log entry must not depend on it.
   */
  public boolean isSiteAtLeast(int version) {
    return network.getSiteVersion(address.site()) >= version;
  }

  /** Like {@link #isSiteAtLeast} for all sites, as bytes need that a site passes on to others. */
  public boolean isClusterAtLeast(int version) {
    for (int site = 0; site < cluster.sites().size(); site++) {
      if (network.getSiteVersion(site) < version) {
        return false;
      }
    }
    return true;
  }

  /** Returns the lowest {@link Network#getHandshakeVersion} of the local site's {@code nodes}. */
  public int getLowestHandshakeVersion(List<ClusterConfig.Node> nodes) {
    return nodes.stream()
        .mapToInt(node -> network.getHandshakeVersion(address.withNode(node.id())))
        .min()
        .orElseThrow();
  }

  public Environment withNetwork(Network newNetwork) {
    return new Environment(
        address, cluster, tuning, clock, scheduler, random, newNetwork, worker, siteClock);
  }
}
