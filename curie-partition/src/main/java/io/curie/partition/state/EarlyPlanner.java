package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader evaluate a large write before it is in the log, for a dot that it has chosen. The
 * plan is used only if the write is applied with the same inputs, so no result depends on it.
 */
public final class EarlyPlanner {
  /** Its writes take the dots that precede a planned write's, and that no other write has taken. */
  private static final InternalRecords<Integer> PADDING =
      new InternalRecords<>(
          "_padding",
          FieldPath.parse("padding"),
          (number, writer) -> writer.writeVarInt(number),
          ByteReader::readVarInt);

  private final PartitionState state;
  private final LocalWrites writes;
  private final ChangePlanner planner;
  private final PlanPool pool;

  EarlyPlanner(PartitionState state, LocalWrites writes, ChangePlanner planner, PlanPool pool) {
    this.state = state;
    this.writes = writes;
    this.planner = planner;
    this.pool = pool;
  }

  /** Returns the key of the log's {@code entry} if that is a write of one record, or else null. */
  public static @Nullable RecordKey findKey(byte[] entry) {
    return Command.Write.isEncodedIn(entry) ? Command.Write.readKey(entry) : null;
  }

  /** Returns the size of the write and its record if it is large, or else 0. It reads no file. */
  public long estimateLargeBytes(byte[] entry, RecordKey key) {
    return planner.estimateLargeBytes(entry, key, state.getLocalActor());
  }

  /**
   * Plans the write {@code entry} with the first dot {@code sequence}, and replaces the last plan.
   * The partition must have applied an epoch.
   *
   * @param onStarted runs when the worker starts, unless the plan is discarded before
   * @param onDone runs after this call; it may not if the plan is discarded
   */
  public void computePlan(byte[] entry, long sequence, Runnable onStarted, Runnable onDone) {
    planner.planEarly(
        entry, writes.createEvaluator().withSequence(sequence), pool, onStarted, onDone);
  }

  /** Returns whether the plan of {@code entry} could be used now, if {@code sequence} were next. */
  public boolean isPlanValid(byte[] entry, long sequence) {
    return planner.findEarlyPlan(entry, writes.createEvaluator().withSequence(sequence)) != null;
  }

  public void discardPlan() {
    planner.discardEarlyPlan();
  }

  /**
   * Returns the entries of {@code count} writes that each take one dot, and change no user's
   * record.
   */
  public List<byte[]> createPadding(int count, UUID id, long timestampMillis) {
    RecordKey key = state.findInternalKey(PADDING, Integer.toHexString(state.getLocalActor()));
    return IntStream.range(0, count)
        .mapToObj(
            number ->
                new WriteCommand(
                    key,
                    PADDING.createMutation(List.of(number)),
                    null,
                    WriteId.of(new IdempotencyKey.Serial(id, number), 0)))
        .map(write -> new Command.Write(write, timestampMillis).toBytes())
        .toList();
  }
}
