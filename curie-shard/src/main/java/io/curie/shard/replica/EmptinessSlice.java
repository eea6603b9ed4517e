package io.curie.shard.replica;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.state.EmptyRanges;
import io.curie.records.RecordBatch;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.Store;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a record of a table, one partition after another. All requests share the progress in
 * each replica's {@link EmptyRanges}, so none repeats what another has read.
 */
final class EmptinessSlice {
  private static final int STEP_ROW_COUNT = 512;

  /** Other reads wait for the memory of a slice. */
  private static final int MAX_STEP_COUNT = 32;

  private final String table;
  private final Replicas replicas;
  private final ReplicaCall call;
  private final NonBlockingReader reader;
  private final BitSet remaining;

  /** The position in the first of {@link #remaining}. */
  private @Nullable RecordKey after;

  private int stepCount;

  EmptinessSlice(
      ReplicaRequest.FindRecord request, Replicas replicas, Store store, ReplicaCall call) {
    this.replicas = replicas;
    this.call = call;
    table = request.table();
    reader = new NonBlockingReader(store);
    remaining = (BitSet) request.partitions().clone();
    ReplicaRequest.PartitionKey start = request.after();
    after = start != null && start.partition() == remaining.nextSetBit(0) ? start.key() : null;
  }

  void readStep() {
    BitSet unreadable = replicas.findUnreadable(remaining);
    if (!unreadable.isEmpty()) {
      call.accept(new ReplicaReply.Unreadable(unreadable));
      return;
    }
    for (int id = remaining.nextSetBit(0); id >= 0; id = remaining.nextSetBit(0)) {
      Partition replica = replicas.get(id);
      EmptyRanges.Range known = replica.getEmptyRanges().findRange(table);
      if (known != null && (after == null || after.compareTo(known.lastKey()) < 0)) {
        after = known.lastKey();
      }
      if (known != null && known.isWholeTable()) {
        finishPartition(id);
      } else if (!readBatch(replica)) {
        return;
      }
    }
    call.accept(new ReplicaReply.RecordSearch(/* hasRecord= */ false, remaining, null));
  }

  /** Returns true if the partition had no further row. Otherwise the call has replied, or waits. */
  private boolean readBatch(Partition replica) {
    RecordKey start = after;
    RecordBatch batch =
        call.tryRead(
            reader,
            () -> replica.scanRecords(reader, table, start, STEP_ROW_COUNT),
            this::readStep);
    if (batch == null) {
      return false;
    }
    if (batch.records().stream().anyMatch(keyed -> keyed.record().isPresent())) {
      call.accept(new ReplicaReply.RecordSearch(/* hasRecord= */ true, new BitSet(), null));
      return false;
    }
    after = batch.records().isEmpty() ? start : batch.records().getLast().key();
    if (after != null) {
      replica.getEmptyRanges().extendRange(start, new EmptyRanges.Range(after, batch.isLast()));
    }
    if (batch.isLast()) {
      finishPartition(replica.getId());
    }
    if (batch.records().isEmpty()) {
      return true;
    }
    if (++stepCount < MAX_STEP_COUNT) {
      call.submitStep(this::readStep);
    } else {
      var next = after == null ? null : new ReplicaRequest.PartitionKey(replica.getId(), after);
      call.accept(new ReplicaReply.RecordSearch(/* hasRecord= */ false, remaining, next));
    }
    return false;
  }

  private void finishPartition(int partition) {
    remaining.clear(partition);
    after = null;
  }
}
