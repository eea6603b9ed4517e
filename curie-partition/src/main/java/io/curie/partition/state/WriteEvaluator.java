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
}
