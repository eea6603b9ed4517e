package io.curie.replication.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.replication.stream.DeltaLog;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.records.KeyedRecord;
import io.curie.storage.records.RecordCursor;
import io.curie.storage.records.RecordStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition at exactly the end of a pinned epoch. Every replica takes it, so a transfer survives
 * a change of leader, but a replica that restarts loses it.
 */
public final class PinnedState {
  private final int partition;
  private final VersionVector horizon;
  private final VersionVector sequences;
  private final StoreSnapshot snapshot;

  /** Pins the current state. No admitted catch-up may be partly applied. */
  public PinnedState(Store store, int partition, DeltaLog deltas, ChangeIndex changes) {
    this.partition = partition;
    horizon = changes.complete();
    sequences = deltas.getAppliedSequences();
    snapshot = store.openSnapshot();
  }

  public void close() {
    snapshot.close();
  }

  VersionVector getSequences() {
    return sequences;
  }

  boolean needsFullSync(VersionVector receiverSequences) {
    return !receiverSequences.covers(horizon);
  }

  /** Returns the next {@code limit} keys that the receiver needs; fewer only at the end. */
  List<RecordKey> listKeys(
      boolean isFullSync, VersionVector receiverSequences, @Nullable RecordKey after, int limit) {
    if (isFullSync) {
      return StoredKeys.list(snapshot, partition, after, limit);
    }
    List<RecordKey> keys = new ArrayList<>();
    try (var cursor = new ChangeIndex.KeyCursor(snapshot, partition, after, receiverSequences)) {
      for (RecordKey key = cursor.next(); key != null && keys.size() < limit; key = cursor.next()) {
        keys.add(key);
      }
    }
    return keys;
  }

  Row readRow(RecordKey key, VersionVector receiverSequences) {
    return new Row(key, RecordStore.read(snapshot, partition, key).diff(receiverSequences));
  }

  /** Returns the rows that follow {@code after}, for a backup that has {@code knownSequences}. */
  BackupPage readPage(VersionVector knownSequences, @Nullable RecordKey after) {
    try (var cursor = new RecordCursor(snapshot, partition, null, after)) {
      return BackupPage.read(
          sequences,
          knownSequences,
          () -> cursor.next() ? new KeyedRecord(cursor.getKey(), cursor.getRecord()) : null);
    }
  }
}
