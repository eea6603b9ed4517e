package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.Requirement;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replays one actor's writes to a record, although their true dots are unknown. */
public final class RecordEstimate {
  private final int actor;
  private final Set<Long> usedTags = new HashSet<>();
  private CrdtRecord record;

  /** A lower bound of the last write's true sequence. */
  private long sequence;

  public RecordEstimate(CrdtRecord record, int actor, long sequence) {
    this.record = record;
    this.actor = actor;
    this.sequence = sequence;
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

  /** A context names true dots, so it counts as current unless it provably precedes a write. */
  public void applyWrite(Mutation mutation, @Nullable ReadContext context, long timestampMillis) {
    if (context != null
        && (context.isEntityTag()
            ? !usedTags.contains(context.getStateTag())
            : context.getSequences().get(actor) >= record.getFrontier().get(actor))) {
      sequence = Math.max(sequence, context.getSequences().get(actor));
      long startSequence = sequence;
      evaluateWrite(
          dropUnchangedCheck(mutation),
          record.isPresent() ? context.expandEntityTag(record) : null,
          timestampMillis);
      if (context.isEntityTag() && sequence > startSequence) {
        usedTags.add(context.getStateTag());
      }
    } else {
      evaluateWrite(mutation, context, timestampMillis);
    }
  }

  private void evaluateWrite(
      Mutation mutation, @Nullable ReadContext context, long timestampMillis) {
    try {
      Delta delta =
          record.evaluate(mutation, context, new Dot(actor, sequence + 1), timestampMillis);
      sequence += delta.isEmpty() ? 0 : 1;
      record = record.apply(delta);
    } catch (CurieException _) {
      // The replicas have probably refused it too.
    }
  }

  private static Mutation dropUnchangedCheck(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Edit edit when edit.require() == Requirement.UNCHANGED ->
          new Mutation.Edit(
              edit.edits(), edit.keep(), Requirement.NONE, edit.protection(), edit.rules());
      case Mutation.Delete delete when delete.require() == Requirement.UNCHANGED ->
          new Mutation.Delete(Requirement.NONE, delete.protection(), delete.rules());
      default -> mutation;
    };
  }
}
