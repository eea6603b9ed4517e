package io.curie.control.coordinator;

import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the partitions that have lost their majority. It counts the coordinator's ticks of 50 ms
 * instead of time, so that a pause of the coordinator makes no shard silent.
 */
final class OutageDetector {
  /** Three heartbeats. An election with a live majority needs no more time either. */
  private static final int OUTAGE_TICK_COUNT = 30;

  /** A shard answers a new coordinator at once, and the election has taken this long already. */
  private static final int INITIAL_SILENT_TICK_COUNT = 10;

  /** A recovery often ends by itself, so requests keep waiting for it during the first 10 s. */
  private static final int RECOVERY_TICK_COUNT = 200;

  private static final class ShardState {
    int silentTickCount = INITIAL_SILENT_TICK_COUNT;

    boolean isRecovering;
    boolean isDiskFull;

    boolean isSilent() {
      return silentTickCount >= OUTAGE_TICK_COUNT;
    }

    boolean mayLackVote() {
      return isSilent() || isRecovering;
    }
  }

  private final Environment environment;
  private final NodeTracker nodes;
  private final ProgressTable progress;
  private final Map<Address, ShardState> shards = new HashMap<>();

  /** Per partition, the last tick at which it had a leader or enough intact replicas. */
  private final long[] lastViableTicks;

  private long tickCount;

  OutageDetector(Environment environment, NodeTracker nodes, ProgressTable progress) {
    this.environment = environment;
    this.nodes = nodes;
    this.progress = progress;
    lastViableTicks = new long[environment.cluster().partitionCount()];
  }

  /** Records {@code report}; returns whether {@code source} was silent before it. */
  boolean recordReport(Address source, ShardReport report) {
    ShardState shard = getShard(source);
    boolean wasSilent = shard.isSilent();
    shard.silentTickCount = 0;
    shard.isRecovering = report.isRecovering();
    shard.isDiskFull = report.isDiskFull();
    return wasSilent;
  }

  void tick(SiteLayout layout) {
    tickCount++;
    for (Address address : nodes.listShards(layout)) {
      ShardState shard = getShard(address);
      shard.silentTickCount = Math.min(shard.silentTickCount + 1, OUTAGE_TICK_COUNT);
    }
  }

  SiteHealth assessHealth(SiteLayout layout) {
    if (nodes.listShards(layout).stream()
        .map(this::getShard)
        .noneMatch(shard -> shard.mayLackVote() || shard.isDiskFull)) {
      Arrays.fill(lastViableTicks, tickCount);
      return SiteHealth.of(getAvailability(layout));
    }
    var ledPartitions = new BitSet();
    progress.listCurrent().forEach(report -> ledPartitions.set(report.partition()));
    List<Integer> unavailablePartitions = new ArrayList<>();
    Set<Integer> nodeIdsToStart = new TreeSet<>();
    boolean isWritable = true;
    for (int partition = 0; partition < layout.replicas().size(); partition++) {
      List<Integer> holders = layout.listHolders(partition);
      List<Integer> silentNodeIds = new ArrayList<>();
      int nonVoterCount = 0;
      int writableCount = 0;
      for (int nodeId : holders) {
        ShardState shard = getShard(nodeId, partition);
        if (shard.isSilent()) {
          silentNodeIds.add(nodeId);
        }
        nonVoterCount += shard.mayLackVote() ? 1 : 0;
        writableCount += shard.isSilent() || shard.isDiskFull ? 0 : 1;
      }
      int majoritySize = layout.getMajoritySize(partition);
      // A shard does not say which of its replicas recover, so a leader disproves that outage.
      if (nonVoterCount < majoritySize || ledPartitions.get(partition)) {
        lastViableTicks[partition] = tickCount;
      }
      if (holders.size() - silentNodeIds.size() < majoritySize
          || tickCount - lastViableTicks[partition] >= RECOVERY_TICK_COUNT) {
        unavailablePartitions.add(partition);
        nodeIdsToStart.addAll(silentNodeIds);
      }
      isWritable &= writableCount >= majoritySize;
    }
    return new SiteHealth(
        isWritable && unavailablePartitions.isEmpty()
            ? getAvailability(layout)
            : SiteAvailability.UNAVAILABLE,
        List.copyOf(unavailablePartitions),
        List.copyOf(nodeIdsToStart));
  }

  private static SiteAvailability getAvailability(SiteLayout layout) {
    if (!layout.isOpen() || layout.isRolledBack()) {
      return SiteAvailability.UNAVAILABLE;
    }
    if (layout.isDrained()) {
      return SiteAvailability.DRAINED;
    }
    return layout.isCatchingUp() ? SiteAvailability.CATCHING_UP : SiteAvailability.READY;
  }

  private ShardState getShard(int nodeId, int partition) {
    return getShard(
        new Address(
            environment.address().site(), nodeId, environment.cluster().getShardIndex(partition)));
  }

  private ShardState getShard(Address address) {
    return shards.computeIfAbsent(address, _ -> new ShardState());
  }
}
