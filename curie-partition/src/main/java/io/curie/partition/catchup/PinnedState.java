package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordCursor;
import io.curie.records.RecordStore;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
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

  /** Opens the keys after {@code after} that the receiver needs. Close it before this state. */
  KeyCursor openKeys(
      boolean isFullSync, VersionVector receiverSequences, @Nullable RecordKey after) {
    return isFullSync
        ? KeyCursor.openStored(snapshot, partition, after)
        : new ChangeIndex.ChangedKeys(snapshot, partition, after, receiverSequences);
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
