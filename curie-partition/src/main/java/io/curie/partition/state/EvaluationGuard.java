package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Mutation;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordedWrite;
import io.curie.partition.state.ChangePlanner.Evaluation;
import io.curie.protocol.CurieException;
import io.curie.records.RecordStore;
import io.curie.runtime.InternalErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a write's deltas and its record before any state changes, so that an exception rejects
 * the write. It would otherwise halt every replica, and again at each replay of the log.
 */
record EvaluationGuard(RecordStore records, ReplicaListener listener) {
  /** The result is valid until the next call or merge. */
  Evaluation evaluateWrite(
      WriteEvaluator evaluator,
      CrdtRecord before,
      Mutation mutation,
      @Nullable ReadContext context,
      long timestampMillis) {
    try {
      try {
        RecordBuffer scratch = records.getHistoryBuffer();
        return planWrite(
            before,
            evaluator.evaluateMutation(before, mutation, context, timestampMillis, scratch));
      } catch (CurieException rejection) {
        throw rejection;
      } catch (RuntimeException _) {
        // Replicas differ in their buffers and in a record's fragments, so neither may decide.
        CrdtRecord copy = CrdtRecord.fromBytes(before.toBytes());
        return planWrite(
            copy, evaluator.evaluateMutation(copy, mutation, context, timestampMillis));
      }
    } catch (CurieException rejection) {
      return new Evaluation(List.of(), null, rejection);
    } catch (RuntimeException error) {
      listener.onInternalError();
      return new Evaluation(List.of(), null, InternalErrors.toRequestError(error));
    }
  }

  private Evaluation planWrite(CrdtRecord before, List<Delta> deltas) {
    checkHistory(deltas);
    return new Evaluation(deltas, records.planMerge(before, Delta.withoutHistory(deltas)), null);
  }

  /** Throws if the history entry among {@code deltas} cannot be decoded. */
  static void checkHistory(List<Delta> deltas) {
    if (!deltas.isEmpty() && deltas.getLast().isHistory()) {
      var _ = RecordedWrite.fromDelta(deltas.getLast());
    }
  }
}
