package io.curie.partition.leader;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.DeltaLogView;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Caches each actor's newest {@link BranchHistory}, whether it is applied or only staged. */
public final class BranchIndex {
  /** Bounds one call's work, so a new leader needs several calls for a large staged backlog. */
  private static final int MAX_SCAN_DELTA_COUNT = 1024;

  private static final class CachedHistory {
    final RecordKey key;
    BranchHistory history = BranchHistory.EMPTY;

    /** The delta that wrote {@link #history}. */
    long historySequence;

    /** No delta up to this one holds a newer history. */
    long scannedSequence;

    CachedHistory(RecordKey key) {
      this.key = key;
    }
  }

  private final int partition;
  private final int partitionCount;
  private final DeltaLogView deltas;
  private final Function<RecordKey, CrdtRecord> recordReader;
  private final Map<Integer, CachedHistory> historiesByActor = new HashMap<>();

  public BranchIndex(
      int partition,
      int partitionCount,
      DeltaLogView deltas,
      Function<RecordKey, CrdtRecord> recordReader) {
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.deltas = deltas;
    this.recordReader = recordReader;
  }

  /** Returns the branch of the delta at {@code sequence}, or {@link BranchTip#UNKNOWN_BRANCH}. */
  long findBranchId(int actor, long sequence) {
    CachedHistory cached =
        historiesByActor.computeIfAbsent(
            actor, _ -> new CachedHistory(BranchHistory.getKey(actor, partition, partitionCount)));
    if (cached.scannedSequence < sequence) {
      readApplied(actor, cached);
      scanStaged(actor, cached);
    }
    return cached.scannedSequence < sequence
        ? BranchTip.UNKNOWN_BRANCH
        : cached.history.findBranchId(sequence);
  }

  private void readApplied(int actor, CachedHistory cached) {
    long appliedSequence = deltas.getAppliedSequences().get(actor);
    if (cached.scannedSequence < appliedSequence) {
      cached.scannedSequence = appliedSequence;
      updateHistory(actor, cached, recordReader.apply(cached.key));
    }
  }

  private void scanStaged(int actor, CachedHistory cached) {
    long endSequence = deltas.getStagedSequence(actor);
    if (deltas.mayHaveStaged(cached.key)) {
      endSequence = Math.min(endSequence, cached.scannedSequence + MAX_SCAN_DELTA_COUNT);
      for (long sequence = cached.scannedSequence + 1; sequence <= endSequence; sequence++) {
        Delta delta = deltas.findDelta(actor, sequence, cached.key);
        if (delta != null) {
          updateHistory(actor, cached, CrdtRecord.EMPTY.apply(delta));
        }
      }
    }
    cached.scannedSequence = endSequence;
  }

  private static void updateHistory(int actor, CachedHistory cached, CrdtRecord record) {
    long sequence = record.getFrontier().get(actor);
    if (sequence > cached.historySequence) {
      cached.historySequence = sequence;
      cached.history = BranchHistory.fromRecord(record);
    }
  }
}
