package io.curie.partition.leader;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.BranchHistory;
import io.curie.partition.state.BranchPages;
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
    final BranchPages pages;

    /** No delta up to this one holds a newer history. */
    long scannedSequence;

    CachedHistory(BranchPages pages) {
      this.pages = pages;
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
            actor, _ -> new CachedHistory(new BranchPages(actor, partition, partitionCount)));
    if (cached.scannedSequence < sequence) {
      readApplied(actor, cached);
      scanStaged(actor, cached);
    }
    return cached.scannedSequence < sequence
        ? BranchTip.UNKNOWN_BRANCH
        : cached.pages.findBranchId(sequence);
  }

  private void readApplied(int actor, CachedHistory cached) {
    long appliedSequence = deltas.getAppliedSequences().get(actor);
    if (cached.scannedSequence < appliedSequence) {
      cached.scannedSequence = appliedSequence;
      cached.pages.readPages(recordReader);
    }
  }

  private void scanStaged(int actor, CachedHistory cached) {
    long endSequence = deltas.getStagedSequence(actor);
    if (cached.pages.listMutableKeys().stream().anyMatch(deltas::mayHaveStaged)) {
      endSequence = Math.min(endSequence, cached.scannedSequence + MAX_SCAN_DELTA_COUNT);
      for (long sequence = cached.scannedSequence + 1; sequence <= endSequence; sequence++) {
        for (RecordKey key : cached.pages.listMutableKeys()) {
          Delta delta = deltas.findDelta(actor, sequence, key);
          if (delta != null) {
            cached.pages.updatePage(key, CrdtRecord.EMPTY.apply(delta));
          }
        }
      }
    }
    cached.scannedSequence = endSequence;
  }
}
