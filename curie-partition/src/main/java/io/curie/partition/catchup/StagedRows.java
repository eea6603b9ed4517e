package io.curie.partition.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.DeltaLog;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.RecordStore;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catch-up that a partition receives. Part of the replicated state.
 *
 * <p>Rows are staged in key order and are invisible until an epoch admits them. They are then
 * applied lazily: in key order in the background, and for a single key before any other change to
 * it. A join must happen once, so a row applied ahead of the background becomes a marker.
 *
 * <p>Row in {@link StoreTable#STAGING}: the partition and the key. Its value is the diff, or empty
 * for a marker.
 */
public final class StagedRows {
  /** The phases, in order. Their names are stored. */
  public enum Phase {
    IDLE,
    TRANSFERRING,
    STAGED,
    APPLYING
  }

  /** Receives the result of a join. */
  public interface RecordWriter {
    void write(RecordKey key, CrdtRecord before, CrdtRecord after);
  }

  /** 64 KiB: 6% false positives at 30 million keys in 1,024 partitions. */
  private static final int FILTER_BITS_LOG = 19;

  private static final byte[] MARKER = {};
  private static final byte[] EMPTY_DIFF = RecordDiff.EMPTY.toBytes();

  private final Store store;
  private final RecordStore records;
  private final int partition;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final RecordWriter recordWriter;
  private Phase phase = Phase.IDLE;
  private long catchUpId;
  private long appliedCatchUpId;
  private Position position = Position.START;
  private long byteCount;
  private VersionVector sourceSequences = VersionVector.EMPTY;

  /** The partition's sequences just before the admission. */
  private VersionVector localSequences = VersionVector.EMPTY;

  private @Nullable RecordKey lastAppliedKey;
  private long appliedKeyCount;

  /**
   * The hashes of the keys with a row; null in a full sync, or if reopened after the first chunk.
   */
  private @Nullable BitSet keyFilter;

  /** Opens the state from what {@link #save} wrote to {@code saved}, or idle if that is null. */
  public StagedRows(
      Store store,
      RecordStore records,
      int partition,
      DeltaLog deltas,
      ChangeIndex changes,
      RecordWriter recordWriter,
      @Nullable ByteReader saved) {
    this.store = store;
    this.records = records;
    this.partition = partition;
    this.deltas = deltas;
    this.changes = changes;
    this.recordWriter = recordWriter;
    if (saved != null) {
      phase = Phase.valueOf(saved.readString());
      catchUpId = saved.readLong();
      appliedCatchUpId = saved.readLong();
      position = Position.decode(saved);
      byteCount = saved.readVarLong();
      sourceSequences = VersionVector.decode(saved);
      localSequences = VersionVector.decode(saved);
      lastAppliedKey = saved.readNullable(RecordKey::decode);
      appliedKeyCount = lastAppliedKey == null ? 0 : saved.readVarLong();
    }
  }

  public void save(ByteWriter writer) {
    writer.writeString(phase.name()).writeLong(catchUpId).writeLong(appliedCatchUpId);
    position.encode(writer);
    sourceSequences.encode(writer.writeVarLong(byteCount));
    localSequences.encode(writer);
    writer.writeNullable(lastAppliedKey, RecordKey::encode);
    if (lastAppliedKey != null) {
      writer.writeVarLong(appliedKeyCount);
    }
  }

  public Phase getPhase() {
    return phase;
  }

  /** Returns the id of the current catch-up, or 0 while idle. */
  public long getCatchUpId() {
    return catchUpId;
  }

  public long getAppliedCatchUpId() {
    return appliedCatchUpId;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Overestimates in a full sync, which also visits the keys that have no row. */
  double getAppliedFraction() {
    return Math.min(1, appliedKeyCount / (position.rowCount() + 1.0));
  }

  Position getPosition() {
    return position;
  }

  /** Starts to receive {@code id}, or nothing if it is 0, and aborts any other transfer. */
  public void expect(long id) {
    if (id != catchUpId) {
      if (phase == Phase.APPLYING) {
        throw new IllegalStateException("catchUpId=" + catchUpId + " ended before it was applied");
      }
      deltas.abandonGap();
      reset();
      catchUpId = id;
      phase = id == 0 ? Phase.IDLE : Phase.TRANSFERRING;
    }
  }

  /** Stores {@code chunk} if it continues the transfer, and ignores it otherwise. */
  public void stage(RowChunk chunk) {
    if (chunk.catchUpId() != catchUpId || !chunk.follows(position)) {
      return;
    }
    if (chunk.pinSequences() != null) {
      sourceSequences = chunk.pinSequences();
      deltas.openGap(sourceSequences);
      keyFilter = chunk.end().isFullSync() ? null : new BitSet();
    }
    Row.forEachEncoded(
        chunk.rows(),
        (key, diff) -> {
          store.insert(StoreTable.STAGING, getRowKey(key), diff);
          if (keyFilter != null) {
            keyFilter.set(getFilterIndex(key));
          }
        });
    position = chunk.end();
    byteCount += chunk.rows().length;
    phase = position.isEnd() ? Phase.STAGED : Phase.TRANSFERRING;
  }

  /** Returns whether {@code chunk} was staged, now or earlier. */
  public boolean hasStaged(RowChunk chunk) {
    return chunk.catchUpId() == appliedCatchUpId
        || (chunk.catchUpId() == catchUpId
            && (position.isEnd()
                || (!chunk.end().isEnd() && position.rowCount() >= chunk.end().rowCount())));
  }

  /** Makes the staged rows visible. Every earlier admission must be applied. */
  public void admit(long id) {
    if (phase != Phase.STAGED || id != catchUpId) {
      throw new IllegalStateException(
          "catchUpId=%d is admitted in phase=%s of catchUpId=%d".formatted(id, phase, catchUpId));
    }
    phase = Phase.APPLYING;
    localSequences = deltas.getAppliedSequences();
    deltas.closeGap();
    if (position.isFullSync()) {
      // The rows do not name the keys that the source deleted, so the change index cannot either.
      changes.raiseHorizon(sourceSequences);
    }
  }

  /** Returns the visible record of {@code key}, without changing any state. */
  public CrdtRecord read(RecordKey key) {
    CrdtRecord stored = records.get(partition, key);
    RecordDiff diff = findPendingDiff(key);
    return diff == null ? stored : stored.join(localSequences, diff, sourceSequences);
  }

  /** Returns false only if the stored record of {@code key} is the visible one. Reads no disk. */
  public boolean mayHavePendingRow(RecordKey key) {
    return phase == Phase.APPLYING
        && (lastAppliedKey == null || key.compareTo(lastAppliedKey) > 0)
        && (keyFilter == null || keyFilter.get(getFilterIndex(key)));
  }

  /** Applies the pending row of {@code key}, if any. It must precede each change to the key. */
  public void applyRow(RecordKey key) {
    RecordDiff diff = findPendingDiff(key);
    if (diff != null) {
      join(key, records.get(partition, key), diff);
      store.put(StoreTable.STAGING, getRowKey(key), MARKER);
    }
  }

  /** Applies the next {@code keyCount} keys, and becomes idle after the last one. */
  public void applyNextRows(int keyCount) {
    if (phase != Phase.APPLYING) {
      return;
    }
    NavigableMap<RecordKey, byte[]> pending = readRows(lastAppliedKey, keyCount);
    if (position.isFullSync()) {
      try (KeyCursor cursor = KeyCursor.openStored(store, partition, lastAppliedKey)) {
        cursor.listNext(keyCount).forEach(key -> pending.putIfAbsent(key, EMPTY_DIFF));
      }
    }
    // Each list is complete only up to its own last key, and so up to the merged list's n-th.
    while (pending.size() > keyCount) {
      pending.pollLastEntry();
    }
    pending.forEach(
        (key, diff) -> {
          if (diff.length > 0) {
            // Reading past the cache keeps the records of live requests in it.
            join(key, RecordStore.read(store, partition, key), RecordDiff.fromBytes(diff));
          }
        });
    if (pending.size() == keyCount) {
      lastAppliedKey = pending.lastKey();
      appliedKeyCount += keyCount;
    } else {
      appliedCatchUpId = catchUpId;
      reset();
    }
  }

  /** Returns the next {@code limit} keys after {@code after} that have a row or a marker. */
  public List<RecordKey> listKeys(RecordKey after, int limit) {
    return List.copyOf(readRows(after, limit).keySet());
  }

  private void join(RecordKey key, CrdtRecord before, RecordDiff diff) {
    recordWriter.write(key, before, before.join(localSequences, diff, sourceSequences));
    if (!position.isFullSync()) {
      changes.recordJoin(key, catchUpId, getSuppliedSequences());
    }
  }

  /** Returns the components in which the source is ahead, which cover all that a row can add. */
  private VersionVector getSuppliedSequences() {
    VersionVector supplied = sourceSequences;
    for (int index = 0; index < localSequences.size(); index++) {
      if (localSequences.getCounter(index) >= sourceSequences.get(localSequences.getActor(index))) {
        supplied = supplied.with(localSequences.getActor(index), 0);
      }
    }
    return supplied;
  }

  private @Nullable RecordDiff findPendingDiff(RecordKey key) {
    if (!mayHavePendingRow(key)) {
      return null;
    }
    byte[] diff = store.get(StoreTable.STAGING, getRowKey(key));
    if (diff == null) {
      return position.isFullSync() ? RecordDiff.EMPTY : null;
    }
    return diff.length == 0 ? null : RecordDiff.fromBytes(diff);
  }

  /** Returns the encoded diffs and the markers of the next {@code limit} keys. */
  private NavigableMap<RecordKey, byte[]> readRows(@Nullable RecordKey after, int limit) {
    NavigableMap<RecordKey, byte[]> rows = new TreeMap<>();
    byte[] prefix = StoreKeys.getPartitionPrefix(partition);
    byte[] start = after == null ? prefix : StoreKeys.getSuccessor(getRowKey(after));
    try (StoreCursor cursor =
        store.openCursor(StoreTable.STAGING, start, StoreKeys.getPrefixEnd(prefix), false)) {
      while (rows.size() < limit && cursor.next()) {
        byte[] rowKey = cursor.getKey();
        rows.put(
            RecordKey.fromBytes(Arrays.copyOfRange(rowKey, prefix.length, rowKey.length)),
            cursor.getValue());
      }
    }
    return rows;
  }

  private byte[] getRowKey(RecordKey key) {
    return StoreKeys.concatenate(StoreKeys.getPartitionPrefix(partition), key.toBytes());
  }

  private void reset() {
    if (phase != Phase.IDLE) {
      store.deletePrefix(StoreTable.STAGING, StoreKeys.getPartitionPrefix(partition));
    }
    phase = Phase.IDLE;
    catchUpId = 0;
    position = Position.START;
    byteCount = 0;
    lastAppliedKey = null;
    appliedKeyCount = 0;
    keyFilter = null;
  }

  private static int getFilterIndex(RecordKey key) {
    return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - FILTER_BITS_LOG);
  }
}
