package io.curie.partition.state;

import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.stream.DeltaLog;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;

/**
 * The stored parts of a {@link PartitionState} that do not depend on its epoch, with their
 * settings.
 */
record StateParts(
    RecordStore records,
    int partition,
    int partitionCount,
    Tuning tuning,
    ReplicaListener listener,
    PurgeTrigger purges,
    DeltaLog deltas,
    ChangeIndex changes,
    ChangeFeed feed,
    HistoryLog history,
    StagedRows rows,
    IdempotencyTable idempotency) {

  static StateParts open(
      RecordStore records,
      int partition,
      int partitionCount,
      Tuning tuning,
      ReplicaListener listener,
      SavedParts parts) {
    var purges = new PurgeTrigger(records, partition, listener);
    Store store = records.getStore();
    var deltas = new DeltaLog(store, partition, tuning.chunkBytes(), parts.find(SavedParts.DELTAS));
    var changes = new ChangeIndex(store, partition, tuning, deltas, parts.find(SavedParts.CHANGES));
    var feedMarks = new FeedMarks(store, partition, parts.find(SavedParts.FEED_MARKS));
    var feed = new ChangeFeed(store, partition, tuning, feedMarks, parts.find(SavedParts.FEED));
    HistoryLog history = HistoryEffects.openLog(records, partition, feed, listener, parts);
    var rows =
        new StagedRows(
            records,
            partition,
            tuning,
            deltas,
            changes,
            new RowEffects(feed, history, listener),
            parts.find(SavedParts.CATCH_UP));
    var idempotency = new IdempotencyTable(store, partition, parts.find(SavedParts.IDEMPOTENCY));
    return new StateParts(
        records,
        partition,
        partitionCount,
        tuning,
        listener,
        purges,
        deltas,
        changes,
        feed,
        history,
        rows,
        idempotency);
  }

  void save(SavedParts parts) {
    parts.put(SavedParts.DELTAS, deltas.save());
    parts.put(SavedParts.CHANGES, changes.save());
    parts.put(SavedParts.CATCH_UP, rows.save());
    parts.put(SavedParts.IDEMPOTENCY, idempotency.save());
    parts.put(SavedParts.FEED, feed.save());
    parts.put(SavedParts.FEED_MARKS, feed.getMarks().save());
    parts.put(SavedParts.HISTORY, history.save());
  }
}
