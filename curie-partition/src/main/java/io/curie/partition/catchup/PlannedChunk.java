package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.Encoded;
import io.curie.records.HistoryRows;
import io.curie.records.JoinPlans;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A chunk, with the effects that its leader has computed for all replicas.
 *
 * @param planTime a {@link StagedRowsView#getLogicalTime}; the plans account for all earlier
 *     changes
 */
@Encoded
public record PlannedChunk(RowChunk chunk, long planTime, JoinPlans plans) {
  public static PlannedChunk withoutPlans(RowChunk chunk) {
    return new PlannedChunk(chunk, 0, JoinPlans.NONE);
  }

  /** Returns the keys whose records each replica must read itself. */
  public List<RecordKey> listUnplannedKeys() {
    List<RecordKey> keys = Row.decodeKeys(chunk.rows());
    return IntStream.range(0, keys.size())
        .filter(index -> !plans.hasPlan(index))
        .mapToObj(index -> HistoryRows.getRecordKey(keys.get(index)))
        .toList();
  }
}
