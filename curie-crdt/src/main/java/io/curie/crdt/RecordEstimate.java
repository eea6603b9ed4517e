package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import io.curie.protocol.CurieException;
import io.curie.protocol.Requirement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays one actor's writes to a record, although their true dots are unknown. A context observes
 * only the writes that its read must have followed, so a value in doubt is kept.
 */
public final class RecordEstimate {
  /** Upper bounds of the true sequences of a write, and of the lost entries before it. */
  public record SequenceBounds(long maxSequence, long maxLostSequence) {}

  private record ReplayedWrite(long estimatedSequence, SequenceBounds bounds) {}

  private final int actor;
  private final CrdtRecord baseRecord;
  private final long baseSequence;
  private final List<ReplayedWrite> writes = new ArrayList<>();

  /** By the true sequence in a context's frontier, the least number of observed {@link #writes}. */
  private final NavigableMap<Long, Integer> observedCounts = new TreeMap<>();

  private final Set<Long> usedTags = new HashSet<>();
  private int changeCount;
  private int lastTaggedWriteCount;
  private CrdtRecord record;
  private long estimatedSequence;

  /** A lower bound of the true sequence of the last write whose condition was not in doubt. */
  private long minSequence;

  public RecordEstimate(CrdtRecord record, int actor, long sequence) {
    this.record = record;
    this.actor = actor;
    baseRecord = record;
    baseSequence = sequence;
    estimatedSequence = sequence;
    observedCounts.put(0L, 0);
  }

  public CrdtRecord getRecord() {
    return record;
  }

  /** Applies another actor's {@code delta}, unless the record has it. */
  public void applyDelta(Delta delta) {
    if (!delta.getDot().isCoveredBy(record.getFrontier())) {
      record = record.apply(delta);
    }
  }

  public void applyWrite(
      Mutation mutation,
      @Nullable ReadContext context,
      long timestampMillis,
      SequenceBounds bounds) {
    boolean isConditional = !dropUnchangedCheck(mutation).equals(mutation);
    if (context != null && isConditional && isStale(context)) {
      return;
    }
    int observedCount = context == null ? writes.size() : countObservedWrites(context);
    boolean isInDoubt = isConditional && observedCount < writes.size();
    boolean isChange =
        (isInDoubt && Mutation.unwrap(mutation) instanceof Mutation.Delete)
            || evaluateWrite(mutation, context, observedCount, timestampMillis);
    // Even a write without an effect here may have changed a lost value, and so taken a dot.
    writes.add(new ReplayedWrite(estimatedSequence, bounds));
    if (!isChange) {
      return;
    }
    changeCount++;
    if (!isInDoubt) {
      long readSequence = context == null ? 0 : context.getSequences().get(actor);
      minSequence = Math.max(minSequence, Math.max(baseSequence, readSequence)) + 1;
    }
    if (context != null && context.isEntityTag() && !context.isCurrent(baseRecord)) {
      usedTags.add(context.getStateTag());
      lastTaggedWriteCount = writes.size();
    }
  }

  private boolean isStale(ReadContext context) {
    return context.isEntityTag()
        ? usedTags.contains(context.getStateTag())
            || (!writes.isEmpty() && context.isCurrent(baseRecord))
        : context.getSequences().get(actor) < minSequence;
  }

  /** Each new entity tag or frontier needs another write. */
  private int countObservedWrites(ReadContext context) {
    if (context.isEntityTag()) {
      return usedTags.size() + 1 >= changeCount ? writes.size() : 0;
    }
    long sequence = context.getFrontier().get(actor);
    Map.Entry<Long, Integer> previous = requireNonNull(observedCounts.floorEntry(sequence));
    int count = previous.getValue();
    long maxPreviousSequence = Math.max(previous.getKey(), baseSequence);
    while (count < writes.size()
        && sequence > Math.max(maxPreviousSequence, writes.get(count).bounds.maxLostSequence)) {
      maxPreviousSequence = writes.get(count++).bounds.maxSequence;
    }
    observedCounts.put(sequence, count);
    return count;
  }

  /** Returns whether {@code mutation} has changed the record. */
  private boolean evaluateWrite(
      Mutation mutation, @Nullable ReadContext context, int observedCount, long timestampMillis) {
    try {
      List<Delta> deltas =
          record.evaluateAll(
              context == null ? mutation : dropUnchangedCheck(mutation),
              context == null ? null : translateContext(context, observedCount),
              new Dot(actor, estimatedSequence + 1),
              timestampMillis,
              /* restartSequence= */ 0,
              record.getFrontier());
      estimatedSequence += deltas.size();
      record = record.applyAll(deltas);
      return !deltas.isEmpty();
    } catch (CurieException _) {
      return false; // The replicas have probably refused it too.
    }
  }

  /** Returns a context with the estimated dots of the first {@code observedCount} writes. */
  private @Nullable ReadContext translateContext(ReadContext context, int observedCount) {
    if (!record.isPresent()) {
      return null;
    }
    if (!context.isEntityTag() && context.getFrontier().get(actor) <= baseSequence) {
      return context;
    }
    // Without this bound, each write without a tag would add a value to a conflict for good.
    int count =
        context.isEntityTag() ? Math.max(observedCount, lastTaggedWriteCount) : observedCount;
    VersionVector frontier =
        (context.isEntityTag() ? record.getFrontier() : context.getFrontier())
            .with(actor, count == 0 ? baseSequence : writes.get(count - 1).estimatedSequence);
    if (frontier.covers(record.getFrontier())) {
      return context.expandEntityTag(record);
    }
    List<Entry> entries =
        Entries.filter(record.listStoredEntries(), entry -> entry.getDot().isCoveredBy(frontier));
    return context.expandEntityTag(
        CrdtRecord.EMPTY.join(
            VersionVector.EMPTY,
            RecordDiff.create(entries, frontier, VersionVector.EMPTY),
            frontier));
  }

  private static Mutation dropUnchangedCheck(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Edit edit when edit.require() == Requirement.UNCHANGED ->
          new Mutation.Edit(
              edit.edits(), edit.keep(), Requirement.NONE, edit.protection(), edit.rules());
      case Mutation.Delete delete when delete.require() == Requirement.UNCHANGED ->
          new Mutation.Delete(Requirement.NONE, delete.protection(), delete.rules());
      case Mutation.Restricted write ->
          write.replaceContent(write.restriction(), dropUnchangedCheck(write.mutation()));
      case Mutation.Recorded recorded ->
          recorded.withMutation(dropUnchangedCheck(recorded.mutation()));
      case Mutation.Timed(long eventTimeMillis, Mutation.Edit edit) ->
          new Mutation.Timed(eventTimeMillis, (Mutation.Edit) dropUnchangedCheck(edit));
      default -> mutation;
    };
  }
}
