package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.RecordSource;
import io.curie.records.IndexHit;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordBatch;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyLimits;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of a scan, which reads the partitions one after another, each in key order. */
final class ScanSlice extends PageSlice {
  private static final int STEP_RECORD_COUNT = 128;
  private static final byte[] NO_TERM = {};

  /** The live replicas, or a snapshot. */
  interface Source {
    /** Returns null if the partitions can still be read. */
    @Nullable ReplicaReply findRefusal();

    /**
     * Lists up to {@code limit} records, or returns null and is asked again after {@code onLoaded}.
     */
    @Nullable RecordBatch tryList(
        int partition, @Nullable RecordKey after, int limit, Runnable onLoaded);

    RecordSource getState(int partition);
  }

  private final Source source;
  private final Predicate<CrdtRecord> filter;
  private final ReplicaCall call;
  private int partition;
  private @Nullable RecordKey after;
  private int examinedCount;
  private int stepEnd = STEP_RECORD_COUNT;

  ScanSlice(
      ReadPage request,
      RecordRenderer renderer,
      ReplyLimits limits,
      Source source,
      Predicate<CrdtRecord> filter,
      ReplicaCall call) {
    super(request, renderer, limits);
    this.source = source;
    this.filter = filter;
    this.call = call;
    IndexHit start = request.after();
    partition = request.partitions().nextSetBit(start == null ? 0 : start.partition());
    after = start != null && start.partition() == partition ? start.key() : null;
  }

  void start() {
    call.awaitMemory(this::readStep);
  }

  /** Examines about {@link #STEP_RECORD_COUNT} records; other events run between steps. */
  private void readStep() {
    ReplicaReply refusal = source.findRefusal();
    if (refusal != null) {
      call.accept(refusal);
      return;
    }
    while (partition >= 0 && examinedCount < stepEnd) {
      // Each batch loads a range of the store, so batches grow among tombstones.
      int tombstoneCount =
          request.source() instanceof PageSource.AllRecords ? examinedCount - rows.size() : 0;
      int limit = Math.min(request.limit() - rows.size(), STEP_RECORD_COUNT) + tombstoneCount;
      RecordBatch batch = source.tryList(partition, after, limit, this::readStep);
      if (batch == null) {
        return;
      }
      for (KeyedRecord keyed : batch.records()) {
        after = keyed.key();
        var hit = new IndexHit(NO_TERM, partition, after);
        if (isSelected(keyed.record(), filter)) {
          add(hit, keyed.record(), source.getState(partition));
        } else {
          skip(keyed.record());
        }
        if (isFull() || ++examinedCount == MAX_SLICE_KEY_COUNT) {
          call.accept(finish(hit));
          return;
        }
      }
      if (batch.isLast()) {
        partition = request.partitions().nextSetBit(partition + 1);
        after = null;
      }
    }
    if (partition < 0) {
      call.accept(finish(null));
    } else {
      stepEnd = examinedCount + STEP_RECORD_COUNT;
      call.submitStep(this::readStep);
    }
  }
}
