package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The generations that this disk descends from, and the log position at which each ended. A shard
 * starts a generation at each start and after each data loss. A {@link LogMark} that a peer saw but
 * that the lineage lacks proves a rollback, however far the log has grown since.
 */
final class Lineage {
  private static final int MAX_GENERATION_COUNT = 64;
  private static final int RANDOM_BITS = 16;

  /** In the year 4199. Half of the generations remain after a clock that is further ahead. */
  private static final long MAX_WALL_MILLIS = Long.MAX_VALUE >>> (RANDOM_BITS + 1);

  private final NavigableMap<Long, Long> endPositions = new TreeMap<>();
  private long generation;

  /** Marks of earlier generations precede a loss that was already handled, or are forgotten. */
  private long firstCheckedGeneration;

  private boolean hasLostData;

  long getGeneration() {
    return generation;
  }

  /** Returns a wall time that is not before the start of the generation. */
  long getStartMillis() {
    return generation >>> RANDOM_BITS;
  }

  boolean hasLostData() {
    return hasLostData;
  }

  boolean covers(LogMark mark) {
    return mark.generation() == generation
        || mark.generation() < firstCheckedGeneration
        || mark.position() <= endPositions.getOrDefault(mark.generation(), 0L);
  }

  /**
   * Returns a generation after the current one and {@code lostGeneration}. The clock and the random
   * bits keep a rolled-back shard from reusing a generation that it has forgotten.
   */
  long chooseGeneration(long lostGeneration, long wallMillis, RandomGenerator random) {
    long previous = Math.max(generation, lostGeneration) >>> RANDOM_BITS;
    return Math.max(previous + 1, Math.min(wallMillis, MAX_WALL_MILLIS)) << RANDOM_BITS
        | random.nextInt(1 << RANDOM_BITS);
  }

  void apply(ShardRecord.GenerationStart start) {
    endPositions.put(generation, start.position());
    generation = start.generation();
    if (start.isAfterDataLoss()) {
      hasLostData = true;
      endPositions.clear();
      firstCheckedGeneration = generation;
    } else if (endPositions.size() > MAX_GENERATION_COUNT) {
      endPositions.pollFirstEntry();
      firstCheckedGeneration = endPositions.firstKey();
    }
  }

  NodeLineage toNodeLineage(int node) {
    List<LogMark> ancestors =
        endPositions.entrySet().stream()
            .map(end -> new LogMark(end.getKey(), end.getValue()))
            .toList();
    return new NodeLineage(node, firstCheckedGeneration, ancestors, new LogMark(generation, 1));
  }

  void encode(ByteWriter writer) {
    writer.writeLong(generation).writeLong(firstCheckedGeneration).writeBoolean(hasLostData);
    writer.writeList(
        endPositions.entrySet(),
        (end, output) -> LogMarkCodec.encode(new LogMark(end.getKey(), end.getValue()), output));
  }

  static Lineage decode(ByteReader reader) {
    var lineage = new Lineage();
    lineage.generation = reader.readLong();
    lineage.firstCheckedGeneration = reader.readLong();
    lineage.hasLostData = reader.readBoolean();
    for (LogMark end : reader.readList(LogMarkCodec::decode)) {
      lineage.endPositions.put(end.generation(), end.position());
    }
    return lineage;
  }
}
