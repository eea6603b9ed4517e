package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.records.RecordCursor;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored keys for which a full sync had no row, by merging them with the list of the keys
 * that had one. Any number of them can lie between two rows, so this follows the last chunk, in
 * bounded steps. Part of the replicated state.
 */
final class FullSyncSweep {
  @Encoded
  record Saved(boolean isRunning, VersionVector sequences, @Nullable RecordKey lastKey) {}

  private final Store store;
  private final int partition;

  /** In ascending order. The sweep removes those that it has passed. */
  private final SequenceLog receivedKeys;

  private boolean isRunning;
  private VersionVector sequences = VersionVector.EMPTY;
  private @Nullable RecordKey lastKey;

  /** Opens the state from what {@link #save} wrote to {@code saved}, or idle if that is null. */
  FullSyncSweep(Store store, int partition, int chunkBytes, @Nullable Saved saved) {
    this.store = store;
    this.partition = partition;
    byte[] keyPrefix = new ByteWriter().writeShort(partition).writeByte('s').toByteArray();
    receivedKeys = new SequenceLog(store, keyPrefix, chunkBytes);
    if (saved != null) {
      isRunning = saved.isRunning();
      sequences = saved.sequences();
      lastKey = saved.lastKey();
    }
  }

  Saved save() {
    receivedKeys.save();
    return new Saved(isRunning, sequences, lastKey);
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Returns the causal context in which the keys of {@link #listNextAbsentKeys} are empty. */
  VersionVector getSequences() {
    return sequences;
  }

  /**
   * Records that {@code key} had a row. If that is out of order and its first, an earlier pin
   * lacked the key, so it has no entry that the sweep could remove.
   */
  void addReceivedKey(RecordKey key) {
    long lastSequence = receivedKeys.getLastSequence();
    if (lastSequence == 0 || key.compareTo(getReceivedKey(lastSequence)) > 0) {
      receivedKeys.append(lastSequence + 1, key.toBytes());
    }
  }

  void start(VersionVector fullSyncSequences) {
    isRunning = true;
    sequences = fullSyncSequences;
  }

  /** Passes {@code keyCount} keys, stored or received, and stops running after the last one. */
  List<RecordKey> listNextAbsentKeys(int keyCount) {
    List<RecordKey> absentKeys = new ArrayList<>();
    long sequence = Math.max(1, receivedKeys.getFirstSequence());
    try (var cursor = new RecordCursor(store, partition, null, lastKey)) {
      boolean hasStoredKey = cursor.nextOutsideHistory();
      for (int passedCount = 0; hasStoredKey && passedCount < keyCount; passedCount++) {
        RecordKey key = cursor.getKey();
        int order =
            sequence > receivedKeys.getLastSequence()
                ? -1
                : key.compareTo(getReceivedKey(sequence));
        if (order < 0) {
          absentKeys.add(key);
        } else {
          sequence++;
        }
        if (order <= 0) {
          lastKey = key;
          hasStoredKey = cursor.nextOutsideHistory();
        }
      }
      if (hasStoredKey) {
        receivedKeys.truncatePrefix(sequence - 1);
      } else {
        reset();
      }
    }
    return absentKeys;
  }

  /** Loads the next {@code keyCount} keys from the disk, and then runs {@code onLoaded}. */
  void prefetch(int keyCount, Runnable onLoaded) {
    // A step reads one key beyond those that it passes.
    RecordCursor.prefetchKeys(store, partition, lastKey, keyCount + 1, onLoaded);
  }

  void reset() {
    receivedKeys.truncateSuffix(0);
    isRunning = false;
    lastKey = null;
  }

  private RecordKey getReceivedKey(long sequence) {
    return RecordKey.fromBytes(receivedKeys.get(sequence));
  }
}
