package io.curie.protocol;

import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Chooses the shard that takes a client's next query. Not thread-safe.
 *
 * <p>A query in a large site calls up to a third of the shards. If queries arrived at random
 * shards, each call would need its own frames and its own read barrier. So the shards take turns by
 * the wall clock, and the queries of all clients in one turn share both. Any shard serves any
 * query, so a wrong clock costs only that gain; see journal/query-rotation.md.
 */
public final class QueryRotation {
  /** In a smaller site, a query calls at most one other node. */
  public static final int MIN_NODE_COUNT = 7;

  /** A turn's queries take a shard as long as its share of the queries of one cycle would. */
  private static final long CYCLE_MICROS = 50_000;

  /** A burst of one client moves on to other shards after this many queries. */
  private static final int MAX_RUN_LENGTH = 32;

  private final int[] partitions;
  private final int[] shardIds;
  private final IntUnaryOperator randomIndex;
  private long turnId = -1;
  private int queryCount;
  private int overflowPartition;

  /**
   * Creates the rotation over the shards that lead {@code partitions}, each of which adds an equal
   * share to its shard's turn.
   *
   * @param randomIndex returns a random number below its argument
   */
  public QueryRotation(Topology topology, int[] partitions, IntUnaryOperator randomIndex) {
    int shardCount = topology.shardCount();
    IntUnaryOperator shardIdOfPartition =
        partition ->
            (topology.leaderNodeIds()[partition] + 1) * shardCount + partition % shardCount;
    this.partitions =
        IntStream.of(partitions)
            .boxed()
            .sorted(Comparator.comparingInt(shardIdOfPartition::applyAsInt))
            .mapToInt(partition -> partition)
            .toArray();
    shardIds = IntStream.of(this.partitions).map(shardIdOfPartition).toArray();
    this.randomIndex = randomIndex;
  }

  /** Returns a partition whose leader should take a query that starts at {@code wallMicros}. */
  public int selectPartition(long wallMicros) {
    int index = (int) (Math.floorMod(wallMicros, CYCLE_MICROS) * partitions.length / CYCLE_MICROS);
    long currentTurnId = wallMicros - Math.floorMod(wallMicros, CYCLE_MICROS) + shardIds[index];
    if (currentTurnId != turnId) {
      turnId = currentTurnId;
      queryCount = 0;
    }
    if (queryCount++ < MAX_RUN_LENGTH) {
      return partitions[index];
    }
    if (queryCount % MAX_RUN_LENGTH == 1) {
      overflowPartition = partitions[randomIndex.applyAsInt(partitions.length)];
    }
    return overflowPartition;
  }
}
