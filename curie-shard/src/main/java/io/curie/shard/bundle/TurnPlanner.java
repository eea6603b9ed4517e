package io.curie.shard.bundle;

import io.curie.protocol.QuerySchedule;
import io.curie.protocol.Topology;
import io.curie.runtime.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the site's {@link QuerySchedule} from the reports of its shards. Each shard has one, but
 * they all ask that of one partition's leader.
 *
 * <p>A longer turn adds its wait to each query, and a shorter one adds calls and barriers to each
 * shard. Those cost more where calls are slow, so a turn grows with the square root of a call's
 * duration. It is 0 while a turn would collect hardly more than one read.
 */
final class TurnPlanner {
  /** A turn is the geometric mean of this and the median call. */
  private static final double REFERENCE_MICROS = 2500;

  private static final int MIN_TURN_MICROS = 500;
  private static final int MAX_TURN_MICROS = 16_000;

  /** A turn's queries occupy one shard, whose other requests wait meanwhile. */
  private static final int MAX_QUERIES_PER_TURN = 1024;

  private static final double STARTING_READS_PER_TURN = 3;
  private static final double STOPPING_READS_PER_TURN = 1.5;

  /** Each change splits the site's bundles until all clients know it. */
  private static final double MIN_CHANGE_FACTOR = 1.4;

  /** The time in which the weight of a report falls to a third. */
  private static final double SMOOTHING_MICROS = 500_000;

  /** What a shard has seen since its last report; {@code callMicros} is a sum over bundles. */
  record Load(long queryCount, long readCount, long bundleCount, long callMicros) {}

  private double queryCount;
  private double readCount;
  private double bundleCount;
  private double callMicros;
  private long lastReportMicros;
  private int turnMicros;

  /** Adds {@code load}, and returns the length of a turn, or 0 for no turns. */
  int updateTurn(Load load, long nowMicros) {
    double decay = StrictMath.exp(Math.min(0, lastReportMicros - nowMicros) / SMOOTHING_MICROS);
    lastReportMicros = nowMicros;
    queryCount = queryCount * decay + load.queryCount();
    readCount = readCount * decay + load.readCount();
    bundleCount = bundleCount * decay + load.bundleCount();
    callMicros = callMicros * decay + load.callMicros();
    double targetMicros =
        Math.clamp(
            Math.min(
                Math.sqrt(REFERENCE_MICROS * callMicros / Math.max(bundleCount, Double.MIN_NORMAL)),
                MAX_QUERIES_PER_TURN * SMOOTHING_MICROS / Math.max(1, queryCount)),
            MIN_TURN_MICROS,
            MAX_TURN_MICROS);
    double readsPerTurn = readCount * targetMicros / SMOOTHING_MICROS;
    if (readsPerTurn < (turnMicros == 0 ? STARTING_READS_PER_TURN : STOPPING_READS_PER_TURN)) {
      turnMicros = 0;
    } else if (targetMicros > turnMicros * MIN_CHANGE_FACTOR
        || targetMicros * MIN_CHANGE_FACTOR < turnMicros) {
      turnMicros = (int) targetMicros;
    }
    return turnMicros;
  }

  /**
   * Returns a partition of each shard, such that consecutive turns are on different nodes. A shard
   * that leads nothing or is not {@code isUsable} gives its turn to a distant one, so that the
   * other turns stay as they are.
   */
  static List<Integer> listTurnPartitions(
      Topology topology, int site, Predicate<Address> isUsable) {
    List<Integer> nodeIds = topology.nodes().stream().map(Topology.Node::id).toList();
    int[] partitionsBySlot = new int[nodeIds.size() * topology.shardCount()];
    Arrays.fill(partitionsBySlot, -1);
    for (int partition = topology.getPartitionCount() - 1; partition >= 0; partition--) {
      int nodeId = topology.leaderNodeIds()[partition];
      int shard = partition % topology.shardCount();
      int nodeIndex = nodeIds.indexOf(nodeId);
      if (nodeIndex >= 0 && isUsable.test(new Address(site, nodeId, shard))) {
        partitionsBySlot[shard * nodeIds.size() + nodeIndex] = partition;
      }
    }
    int[] usable = Arrays.stream(partitionsBySlot).filter(partition -> partition >= 0).toArray();
    List<Integer> partitions = new ArrayList<>();
    for (int slot = 0; slot < partitionsBySlot.length && usable.length > 0; slot++) {
      int substitute = (slot * usable.length / partitionsBySlot.length + usable.length / 2);
      partitions.add(
          partitionsBySlot[slot] >= 0
              ? partitionsBySlot[slot]
              : usable[substitute % usable.length]);
    }
    return partitions;
  }
}
