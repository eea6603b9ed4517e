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
    Network network) {
  public Environment withNetwork(Network newNetwork) {
    return new Environment(address, cluster, tuning, clock, scheduler, random, newNetwork);
  }
}
