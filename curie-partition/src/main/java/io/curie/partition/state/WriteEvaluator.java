package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link CrdtRecord#evaluate} needs from the partition for its next write. Thread-safe. */
record WriteEvaluator(Dot dot, long restartSequence, VersionVector sequences) {
  List<Delta> evaluateMutation(
      CrdtRecord record, Mutation mutation, @Nullable ReadContext context, long timestampMillis) {
    return record.evaluateAll(mutation, context, dot, timestampMillis, restartSequence, sequences);
  }

  /** As above, with memory of the calling thread for a write with history. */
  List<Delta> evaluateMutation(
      CrdtRecord record,
      Mutation mutation,
      @Nullable ReadContext context,
      long timestampMillis,
      RecordBuffer scratch) {
    return mutation instanceof Mutation.Recorded recorded
        ? RecordedWrite.evaluateWrite(
            recorded, record, context, dot, timestampMillis, restartSequence, sequences, scratch)
        : evaluateMutation(record, mutation, context, timestampMillis);
  }

  /** Returns this evaluator once local writes have taken the dots before {@code sequence}. */
  WriteEvaluator withSequence(long sequence) {
    return new WriteEvaluator(
        new Dot(dot.actor(), sequence), restartSequence, sequences.with(dot.actor(), sequence - 1));
  }

  /** Returns whether {@code other} evaluates {@code mutation} with the same result. */
  boolean isEquivalent(WriteEvaluator other, Mutation mutation) {
    return dot.equals(other.dot)
        && restartSequence == other.restartSequence
        && (sequences.equals(other.sequences) || !readsSequences(mutation));
  }

  private static boolean readsSequences(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Edit edit -> edit.keep();
      case Mutation.Timed timed -> readsSequences(timed.edit());
      case Mutation.Restricted restricted -> readsSequences(restricted.mutation());
      case Mutation.Delete _, Mutation.Erase _, Mutation.Refuse _ -> false;
      case Mutation.Copy _, Mutation.CopyHistory _ -> false;
      case Mutation.Recorded _, Mutation.Import _, Mutation.Revert _ -> true;
    };
  }
}
