package io.curie.replication.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.replication.catchup.CatchUpMessage.Position;
import io.curie.replication.catchup.CatchUpMessage.RowChunk;
import io.curie.replication.stream.DeltaLog;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import io.curie.storage.records.RecordStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catch-up that a partition receives. Part of the replicated state.
 *
 * <p>Rows are staged in key order and are invisible until an epoch admits them. They are then
 * applied lazily: in key order in the background, and for a single key before any other change to
 * it. A join must happen once, so a row applied ahead of the background leaves a marker.
 *
 * <p>Rows in {@link StoreTable#STAGING}, after the partition: {@code 'c' + last key} holds a chunk,
 * and {@code 'm' + key} is a marker.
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

  private static final char CHUNK_TAG = 'c';
  private static final char MARKER_TAG = 'm';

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
    if (keyFilter != null) {
      for (RecordKey key : Row.decodeKeys(chunk.rows())) {
        keyFilter.set(getFilterIndex(key));
      }
    }
    RecordKey lastKey = chunk.end().lastKey();
    if (lastKey != null && !Objects.equals(lastKey, chunk.afterKey())) {
      store.put(StoreTable.STAGING, getRowKey(CHUNK_TAG, lastKey), chunk.rows());
    }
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
      join(key, diff);
      store.put(StoreTable.STAGING, getRowKey(MARKER_TAG, key), new byte[0]);
    }
  }

  /** Applies the next {@code keyCount} keys, and becomes idle after the last one. */
  public void applyNextRows(int keyCount) {
    if (phase != Phase.APPLYING) {
      return;
    }
    var pending = new TreeMap<RecordKey, RecordDiff>();
    if (position.isFullSync()) {
      StoredKeys.list(store, partition, lastAppliedKey, keyCount)
          .forEach(key -> pending.put(key, RecordDiff.EMPTY));
    }
    listRows(lastAppliedKey, keyCount).forEach(row -> pending.put(row.key(), row.diff()));
    // Each list is complete only up to its own last key, and so up to the merged list's n-th.
    while (pending.size() > keyCount) {
      pending.pollLastEntry();
    }
    if (!pending.isEmpty()) {
      lastAppliedKey = pending.lastKey();
      appliedKeyCount += pending.size();
      boolean isLastStep = pending.size() < keyCount;
      removeMarkedKeys(pending);
      pending.forEach(this::join);
      if (!isLastStep) {
        return;
      }
    }
    appliedCatchUpId = catchUpId;
    reset();
  }

  /** Returns the next {@code limit} keys after {@code after} that have a row. */
  public List<RecordKey> listKeys(RecordKey after, int limit) {
    return listRows(after, limit).stream().map(Row::key).toList();
  }

  private void join(RecordKey key, RecordDiff diff) {
    CrdtRecord before = records.get(partition, key);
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
    if (!mayHavePendingRow(key)
        || store.get(StoreTable.STAGING, getRowKey(MARKER_TAG, key)) != null) {
      return null;
    }
    try (StoreCursor cursor = openChunks(key)) {
      RecordDiff diff = cursor.next() ? Row.find(cursor.getValue(), key) : null;
      return diff == null && position.isFullSync() ? RecordDiff.EMPTY : diff;
    }
  }

  private List<Row> listRows(@Nullable RecordKey after, int limit) {
    List<Row> rows = new ArrayList<>();
    try (StoreCursor cursor = openChunks(after)) {
      while (rows.size() < limit && cursor.next()) {
        rows.addAll(Row.decodeRange(cursor.getValue(), after, limit - rows.size()));
      }
    }
    return rows;
  }

  private void removeMarkedKeys(NavigableMap<RecordKey, RecordDiff> pending) {
    byte[] start = getRowKey(MARKER_TAG, pending.firstKey());
    byte[] end = StoreKeys.getSuccessor(getRowKey(MARKER_TAG, pending.lastKey()));
    int prefixLength = getRowKey(MARKER_TAG, null).length;
    try (StoreCursor cursor = store.openCursor(StoreTable.STAGING, start, end, false)) {
      while (cursor.next()) {
        byte[] marker = cursor.getKey();
        pending.remove(
            RecordKey.fromBytes(Arrays.copyOfRange(marker, prefixLength, marker.length)));
      }
    }
  }

  /** Opens the chunks from the one that could hold {@code key}. */
  private StoreCursor openChunks(@Nullable RecordKey key) {
    byte[] end = StoreKeys.getPrefixEnd(getRowKey(CHUNK_TAG, null));
    return store.openCursor(StoreTable.STAGING, getRowKey(CHUNK_TAG, key), end, false);
  }

  private byte[] getRowKey(char tag, @Nullable RecordKey key) {
    var writer = new ByteWriter().writeShort(partition).writeByte(tag);
    return (key == null ? writer : writer.writeRaw(key.toBytes())).toByteArray();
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
