package io.curie.runtime;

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

  public Environment withNetwork(Network newNetwork) {
    return new Environment(
        address, cluster, tuning, clock, scheduler, random, newNetwork, worker, siteClock);
  }
}
