package io.curie.control.coordinator;

import static io.curie.control.api.ShardWeight.FULL;

import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteLayout;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets each shard's {@link ShardWeight} from the delays that the shards report. A weight is 0 while
 * its shard is silent, falls in proportion to a delay far above its peers', and rises gradually
 * while the delay is normal, which lets a new process warm up. See journal/load-balance.md.
 */
final class WeightController {
  /** The time between two calls of {@link #updateWeights}. */
  static final Duration ROUND = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(WeightController.class);

  /** A delay is normal up to this ratio to the peers' median, and always up to the floor. */
  private static final int MAX_NORMAL_RATIO = 3;

  private static final long NORMAL_DELAY_FLOOR_MICROS = 5000;

  /**
   * A delay above this, or above the site's median, makes another shard's normal only if more than
   * half of the peers have it.
   */
  private static final long MAX_EXCUSING_MICROS = 20_000;

  /** A delay is slow beyond this multiple of the normal limit. In between, the weight stays. */
  private static final int SLOW_FACTOR = 2;

  private static final int SLOW_ROUND_COUNT = 4;

  /**
   * A shard with many replicas must be slow for one round per this many. Moving hundreds of
   * leaderships away and back costs a busy site more than a burst of delay does.
   */
  private static final int REPLICAS_PER_SLOW_ROUND = 24;

  /** Near saturation, queues build up on one shard after another for about a second each. */
  private static final int BUSY_SLOW_ROUND_COUNT = 8;

  /** A catch-up causes bursts of delay, on one shard after another, for up to this long. */
  private static final int CATCH_UP_SLOW_ROUND_COUNT = 20;

  /** A node that has been slow and without weight for a minute is not merely busy or cold. */
  private static final int PERSISTENT_ROUND_COUNT = 240;

  /** Slow staging reduces one weight in this many, so that the moved load overloads no peer. */
  private static final int SHARDS_PER_SLOW_STAGER = 8;

  private static final int MAX_SILENT_ROUND_COUNT = 4;
  private static final int PERCENT_PER_ROUND = 3;
  private static final int MIN_HOLD_ROUND_COUNT = 4;
  private static final int MAX_HOLD_ROUND_COUNT = 1024;

  private static final class Shard {
    final Address address;

    /** The other replicas of each of its partitions, which would take its load. */
    final List<Shard> peers = new ArrayList<>();

    int replicaCount;
    int percent;
    boolean isSlow;

    /** The lowest slow rate in the running catch-up. Below 1, it keeps the weight from rising. */
    double stagingRatio = 1;

    long delayMicros;
    List<Integer> laggingNodeIds = List.of();

    /** Rounds are counted instead of time, so that a stalled coordinator suspects nobody. */
    long silentRoundCount;

    long consecutiveSlowRoundCount;

    /** The consecutive rounds in which it has answered, but was too slow for any weight. */
    long unloadedRoundCount;

    /** The rounds with a normal delay since the shard was last found slow. */
    long normalRoundCount;

    /**
     * The normal rounds before the weight rises again. They double with each relapse, because a
     * slow shard may look normal while it has no load.
     */
    int holdRoundCount;

    Shard(Address address, int percent) {
      this.address = address;
      this.percent = percent;
    }

    boolean isResponsive() {
      return silentRoundCount <= MAX_SILENT_ROUND_COUNT;
    }

    boolean isLagging() {
      return peers.stream()
          .anyMatch(peer -> peer.isResponsive() && peer.laggingNodeIds.contains(address.node()));
    }

    /** The limit is relative, so an overload of all shards is normal. */
    double computeNormalLimitMicros(long siteMedianMicros) {
      long[] delays =
          peers.stream()
              .filter(Shard::isResponsive)
              .mapToLong(peer -> peer.delayMicros)
              .sorted()
              .toArray();
      double medianMicros = delays.length == 0 ? delayMicros : delays[delays.length / 2];
      if (delays.length > 0) {
        // Two slow shards that share their partitions are half of each other's peers.
        long lowerMedianMicros = delays[(delays.length - 1) / 2];
        long excusingMicros = Math.min(siteMedianMicros, MAX_EXCUSING_MICROS);
        medianMicros = Math.min(medianMicros, (double) Math.max(lowerMedianMicros, excusingMicros));
      }
      return Math.max((double) NORMAL_DELAY_FLOOR_MICROS, MAX_NORMAL_RATIO * medianMicros);
    }

    boolean hasStayedSlow(double normalLimitMicros, boolean isCatchingUp) {
      int burstRoundCount =
          Math.max(
              replicaCount / REPLICAS_PER_SLOW_ROUND, isCatchingUp ? CATCH_UP_SLOW_ROUND_COUNT : 0);
      if (normalLimitMicros > MAX_NORMAL_RATIO * NORMAL_DELAY_FLOOR_MICROS) {
        burstRoundCount = Math.max(burstRoundCount, BUSY_SLOW_ROUND_COUNT);
      }
      return consecutiveSlowRoundCount >= Math.max(SLOW_ROUND_COUNT, isSlow ? 0 : burstRoundCount);
    }

    void recordNormalRound() {
      if (++normalRoundCount > holdRoundCount
          && stagingRatio == 1
          && (percent > 0 || !isLagging())) {
        percent = Math.min(FULL, percent + PERCENT_PER_ROUND);
        isSlow = false;
      }
      if (normalRoundCount > holdRoundCount + MAX_HOLD_ROUND_COUNT) {
        holdRoundCount = 0;
      }
    }

    void lowerWeight(double factor) {
      percent = (int) (percent * factor);
      if (!isSlow) {
        holdRoundCount =
            Math.clamp(2L * holdRoundCount, MIN_HOLD_ROUND_COUNT, MAX_HOLD_ROUND_COUNT);
        LOG.warn(
            "Shard {} of node {} is slower than its peers, with a delay of {} ms; its load moves to them",
            address.shard(),
            address.node(),
            delayMicros / 1000);
      }
      isSlow = true;
      consecutiveSlowRoundCount = 0;
      normalRoundCount = 0;
    }
  }

  private final ClusterConfig cluster;
  private final int site;
  private final Map<Address, Shard> shards = new LinkedHashMap<>();
  private List<ShardWeight> reducedWeights;
  private long layoutVersion = -1;

  /** The remaining rounds in which a delay may stem from a catch-up. */
  private int catchUpRoundCount;

  /** Continues from the {@code reducedWeights} of {@code site}'s previous coordinator. */
  WeightController(ClusterConfig cluster, int site, List<ShardWeight> reducedWeights) {
    this.cluster = cluster;
    this.site = site;
    this.reducedWeights = reducedWeights;
    for (ShardWeight weight : reducedWeights) {
      Shard shard = getShard(weight.node(), weight.shard());
      shard.percent = weight.percent();
      shard.isSlow = weight.isSlow();
      shard.holdRoundCount = MIN_HOLD_ROUND_COUNT;
    }
  }

  /** Returns the weights that are not full. */
  List<ShardWeight> listReducedWeights() {
    return reducedWeights;
  }

  /** Records the fields of a {@link CoordinatorMessage.ShardReport} from {@code source}. */
  void recordReport(Address source, long delayMicros, List<Integer> laggingNodeIds) {
    Shard shard = shards.get(source);
    if (shard != null) {
      shard.delayMicros = delayMicros;
      shard.laggingNodeIds = laggingNodeIds;
      shard.silentRoundCount = 0;
    }
  }

  /** Returns the nodes with a responsive shard that is slower than its peers. */
  Set<Integer> listSlowNodes() {
    return shards.values().stream()
        .filter(shard -> shard.isSlow && shard.isResponsive())
        .map(shard -> shard.address.node())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the nodes whose shards have all stayed slow. A single slow shard more likely has a hot
   * partition, which would slow any other node too.
   */
  List<Integer> listPersistentlySlowNodes() {
    Map<Integer, Boolean> verdictsByNode = new TreeMap<>();
    for (Shard shard : shards.values()) {
      verdictsByNode.merge(
          shard.address.node(),
          shard.unloadedRoundCount >= PERSISTENT_ROUND_COUNT,
          Boolean::logicalAnd);
    }
    return verdictsByNode.keySet().stream().filter(verdictsByNode::get).toList();
  }

  /** Returns the median of the delays that the shards have last reported. */
  Duration getMedianDelay() {
    long[] delays =
        shards.values().stream().mapToLong(shard -> shard.delayMicros).sorted().toArray();
    return delays.length == 0
        ? Duration.ZERO
        : Duration.of(delays[delays.length / 2], ChronoUnit.MICROS);
  }

  /** Records that the site is receiving or writing back a catch-up. */
  void recordCatchUp() {
    catchUpRoundCount = CATCH_UP_SLOW_ROUND_COUNT;
  }

  /**
   * Multiplies the weight of a shard that {@link StagingRates} has found slow by its ratio. If too
   * many are reduced already, it replaces one that was much faster.
   */
  void recordSlowStaging(Address address, double ratio) {
    Shard shard = shards.get(address);
    if (shard == null || !mayLowerWeight(shard)) {
      return;
    }
    if (shard.stagingRatio == 1) {
      List<Shard> slowShards =
          shards.values().stream().filter(other -> other.stagingRatio < 1).toList();
      if (slowShards.size() >= Math.ceilDiv(shards.size(), SHARDS_PER_SLOW_STAGER)) {
        Shard fastest =
            Collections.max(slowShards, Comparator.comparingDouble(other -> other.stagingRatio));
        if (ratio >= StagingRates.MAX_SLOW_RATIO * fastest.stagingRatio) {
          return;
        }
        fastest.stagingRatio = 1;
      }
      LOG.info(
          "Shard {} of node {} stages the catch-up at {}% of the median rate; its load moves to its peers",
          address.shard(), address.node(), (int) (100 * ratio));
    }
    shard.stagingRatio = Math.min(shard.stagingRatio, ratio);
    shard.percent = (int) (shard.percent * ratio);
  }

  /** Lets the weights rise again that {@link #recordSlowStaging} has reduced. */
  void endSlowStaging() {
    shards.values().forEach(shard -> shard.stagingRatio = 1);
  }

  /** Runs one round, and returns whether a weight has changed. */
  boolean updateWeights(SiteLayout layout) {
    if (layout.version() != layoutVersion) {
      indexLayout(layout);
    }
    long siteMedianMicros = TimeUnit.MICROSECONDS.convert(getMedianDelay());
    shards.values().forEach(shard -> updateWeight(shard, siteMedianMicros));
    catchUpRoundCount = Math.max(0, catchUpRoundCount - 1);
    restoreFullMajority();
    List<ShardWeight> previous = reducedWeights;
    reducedWeights =
        shards.values().stream()
            .filter(shard -> shard.percent < FULL)
            .map(
                shard ->
                    new ShardWeight(
                        shard.address.node(), shard.address.shard(), shard.percent, shard.isSlow))
            .toList();
    return !reducedWeights.equals(previous);
  }

  private void updateWeight(Shard shard, long siteMedianMicros) {
    shard.silentRoundCount++;
    double limitMicros = shard.computeNormalLimitMicros(siteMedianMicros);
    double excess = shard.delayMicros / limitMicros;
    shard.consecutiveSlowRoundCount =
        excess > SLOW_FACTOR ? shard.consecutiveSlowRoundCount + 1 : 0;
    if (!shard.isResponsive()) {
      shard.percent = 0;
      shard.holdRoundCount = 0; // A restart may have removed the cause.
    } else if (excess <= 1) {
      shard.recordNormalRound();
    } else if (shard.hasStayedSlow(limitMicros, catchUpRoundCount > 0) && mayLowerWeight(shard)) {
      shard.lowerWeight(1 / excess);
    }
    boolean isUnloaded = shard.isSlow && shard.percent == 0 && shard.isResponsive();
    shard.unloadedRoundCount = isUnloaded ? shard.unloadedRoundCount + 1 : 0;
  }

  /** A majority keeps its full weight, so that moved load cannot slow one shard after another. */
  private boolean mayLowerWeight(Shard shard) {
    return shard.percent < FULL || 2 * (countFullShards() - 1) > shards.size();
  }

  /**
   * Silence can take the weight of any number of shards. All leaderships would then move to the one
   * with the highest weight, until it stalled too.
   */
  private void restoreFullMajority() {
    shards.values().stream()
        .filter(shard -> shard.percent > 0 && shard.percent < FULL && !shard.isSlow)
        .sorted(Comparator.comparingInt(shard -> -shard.percent))
        .limit(Math.max(0, shards.size() / 2 + 1 - countFullShards()))
        .forEach(shard -> shard.percent = FULL);
  }

  private long countFullShards() {
    return shards.values().stream().filter(shard -> shard.percent == FULL).count();
  }

  private void indexLayout(SiteLayout layout) {
    for (Shard shard : shards.values()) {
      shard.peers.clear();
      shard.replicaCount = 0;
    }
    for (int partition = 0; partition < cluster.partitionCount(); partition++) {
      int shardIndex = cluster.getShardIndex(partition);
      List<Shard> replicas =
          layout.getReplicas(partition).stream().map(node -> getShard(node, shardIndex)).toList();
      for (Shard shard : replicas) {
        shard.replicaCount++;
        replicas.stream().filter(peer -> peer != shard).forEach(shard.peers::add);
      }
    }
    shards.values().removeIf(shard -> shard.peers.isEmpty());
    layoutVersion = layout.version();
  }

  /** A shard that gets its first replica during this term is a new process. */
  private Shard getShard(int node, int shardIndex) {
    return shards.computeIfAbsent(
        new Address(site, node, shardIndex),
        address -> new Shard(address, layoutVersion < 0 ? FULL : 0));
  }
}
