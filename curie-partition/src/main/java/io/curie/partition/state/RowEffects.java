package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;

/** Passes the effects of a catch-up to the change feed, the history and to the replica. */
record RowEffects(ChangeFeed feed, HistoryLog history, ReplicaListener listener)
    implements StagedRows.Listener {
  @Override
  public void onChanged(RecordKey key) {
    feed.append(key);
  }

  @Override
  public void onPrepared(RecordKey key) {
    feed.prepare(key);
  }

  @Override
  public void onUnchangedRow(RecordKey key) {
    feed.prepareUnchanged(key);
  }

  @Override
  public void onErasedRecord(RecordKey key) {
    history.markErased(key);
    listener.onErasedData();
  }
}
