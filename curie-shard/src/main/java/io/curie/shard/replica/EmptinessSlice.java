package io.curie.shard.replica;

import io.curie.records.RecordCounts;
import io.curie.records.RecordCounts.Presence;
import io.curie.records.RecordStore;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.storage.NonBlockingReader;
import java.util.BitSet;

/**
 * Looks for a record of a table in the {@link RecordCounts} of one partition after another. It
 * continues the counts that an upgrade has left incomplete, whose progress all requests share.
 */
final class EmptinessSlice {
  private static final int STEP_ROW_COUNT = 512;

  /** Other reads wait for the memory of a slice. */
  private static final int MAX_STEP_COUNT = 32;

  private final String table;
  private final Replicas replicas;
  private final ReplicaCall call;
  private final RecordCounts counts;
  private final NonBlockingReader reader;
  private final BitSet remaining;
  private int stepCount;

  EmptinessSlice(
      ReplicaRequest.FindRecord request, Replicas replicas, RecordStore records, ReplicaCall call) {
    this.replicas = replicas;
    this.call = call;
    table = request.table();
    counts = records.getCounts();
    reader = new NonBlockingReader(records.getStore());
    remaining = (BitSet) request.partitions().clone();
  }

  void readStep() {
    BitSet unreadable = replicas.findUnreadable(remaining);
    if (!unreadable.isEmpty()) {
      call.accept(new ReplicaReply.Unreadable(unreadable));
      return;
    }
    for (int id : remaining.stream().toArray()) {
      Presence presence = counts.getPresence(id, table);
      if (presence == Presence.HAS_RECORD) {
        call.accept(new ReplicaReply.RecordSearch(/* hasRecord= */ true, new BitSet()));
        return;
      }
      remaining.set(id, presence == Presence.UNKNOWN);
    }
    int partition = remaining.nextSetBit(0);
    if (partition < 0 || stepCount == MAX_STEP_COUNT) {
      call.accept(new ReplicaReply.RecordSearch(/* hasRecord= */ false, remaining));
    } else if (call.tryRead(
            reader,
            () -> counts.continueCount(reader, partition, table, STEP_ROW_COUNT),
            this::readStep)
        != null) {
      stepCount++;
      call.submitStep(this::readStep);
    }
  }
}
