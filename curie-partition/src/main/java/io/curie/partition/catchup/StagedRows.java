package io.curie.partition.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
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
 * <p>Row in {@link StoreTable#STAGING}: the partition and the key. Its value is the sequences of
 * its pin and the diff, or empty for a marker.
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

  private final Store store;
  private final RecordStore records;
  private final int partition;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final RecordWriter recordWriter;
  private Phase phase = Phase.IDLE;
  private long catchUpId;
  private long appliedCatchUpId;
  private Transfer transfer = new Transfer();
  private VersionVector fullSyncSequences = VersionVector.EMPTY;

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
      String first = saved.readString();
      boolean isVersion1 = !first.isEmpty();
      phase = Phase.valueOf(isVersion1 ? first : saved.readString());
      catchUpId = saved.readLong();
      appliedCatchUpId = saved.readLong();
      transfer = isVersion1 ? Transfer.decodeVersion1(saved, catchUpId) : Transfer.decode(saved);
      fullSyncSequences = isVersion1 ? transfer.getSequences() : VersionVector.decode(saved);
      localSequences = VersionVector.decode(saved);
      lastAppliedKey = saved.readNullable(RecordKey::decode);
      appliedKeyCount = lastAppliedKey == null ? 0 : saved.readVarLong();
    }
  }

  public void save(ByteWriter writer) {
    writer
        .writeString("")
        .writeString(phase.name())
        .writeLong(catchUpId)
        .writeLong(appliedCatchUpId);
    transfer.encode(writer);
    fullSyncSequences.encode(writer);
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

  public Transfer getTransfer() {
    return transfer;
  }

  /** Overestimates in a full sync, which also visits the keys that have no row. */
  double getAppliedFraction() {
    return Math.min(1, appliedKeyCount / (transfer.getRowCount() + 1.0));
  }

  /** Starts to receive {@code id}, or nothing if it is 0, and aborts any other transfer. */
  public void expect(long id, long pinId) {
    if (id != catchUpId) {
      if (phase == Phase.APPLYING) {
        throw new IllegalStateException("catchUpId=" + catchUpId + " ended before it was applied");
      }
      deltas.abandonGap();
      reset();
      catchUpId = id;
    }
    if (pinId != transfer.getPinId()) {
      transfer.expectPin(pinId);
      phase = Phase.TRANSFERRING;
    }
  }

  /** Stores {@code chunk} if it continues the transfer, and ignores it otherwise. */
  public void stage(RowChunk chunk) {
    boolean isFirst = transfer.getByteCount() == 0;
    if (!transfer.accept(chunk)) {
      return;
    }
    if (isFirst) {
      deltas.openGap(transfer.getSequences());
      keyFilter = new BitSet();
    }
    if (chunk.startsFullSync()) {
      fullSyncSequences = transfer.getFullSyncSequences();
      store.deletePrefix(StoreTable.STAGING, StoreKeys.getPartitionPrefix(partition));
      keyFilter = null;
    }
    Row.forEachEncoded(
        chunk.rows(),
        (key, diff) -> {
          store.put(StoreTable.STAGING, getRowKey(key), encodeRow(transfer.getSequences(), diff));
          if (keyFilter != null) {
            keyFilter.set(getFilterIndex(key));
          }
        });
    phase = transfer.isComplete() ? Phase.STAGED : Phase.TRANSFERRING;
  }

  /** Returns whether {@code chunk} was staged, now or earlier. */
  public boolean hasStaged(RowChunk chunk) {
    return chunk.catchUpId() == appliedCatchUpId
        || (chunk.catchUpId() == catchUpId
            && (transfer.isComplete()
                || (!chunk.end().isEnd()
                    && transfer.getPosition().rowCount() >= chunk.end().rowCount())));
  }

  /** Makes the staged rows visible. Every earlier admission must be applied. */
  public void admit(long id) {
    if (phase != Phase.STAGED || id != catchUpId) {
      throw new IllegalStateException(
          "catchUpId=%d is admitted in phase=%s of catchUpId=%d".formatted(id, phase, catchUpId));
    }
    phase = Phase.APPLYING;
    localSequences = deltas.getAppliedSequences();
    changes.recordAdmission(transfer);
  }

  /** Returns the visible record of {@code key}, without changing any state. */
  public CrdtRecord read(RecordKey key) {
    CrdtRecord stored = records.get(partition, key);
    byte[] diff = findPendingRow(key);
    return diff == null ? stored : joinRow(stored, diff);
  }

  /** Returns false only if the stored record of {@code key} is the visible one. Reads no disk. */
  public boolean mayHavePendingRow(RecordKey key) {
    return phase == Phase.APPLYING
        && (lastAppliedKey == null || key.compareTo(lastAppliedKey) > 0)
        && (keyFilter == null || keyFilter.get(getFilterIndex(key)));
  }

  /** Applies the pending row of {@code key}, if any. It must precede each change to the key. */
  public void applyRow(RecordKey key) {
    byte[] diff = findPendingRow(key);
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
    if (transfer.isFullSync()) {
      try (KeyCursor cursor = KeyCursor.openStored(store, partition, lastAppliedKey)) {
        cursor.listNext(keyCount).forEach(key -> pending.putIfAbsent(key, encodeEmptyRow()));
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
            join(key, RecordStore.read(store, partition, key), diff);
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

  private void join(RecordKey key, CrdtRecord before, byte[] row) {
    recordWriter.write(key, before, joinRow(before, row));
    if (!transfer.isFullSync()) {
      changes.recordJoin(key, catchUpId, transfer.getSuppliedSequences(localSequences));
    }
  }

  private CrdtRecord joinRow(CrdtRecord local, byte[] row) {
    var reader = new ByteReader(row);
    VersionVector pinSequences = VersionVector.decode(reader);
    return local.join(localSequences, RecordDiff.fromBytes(reader.readBytes()), pinSequences);
  }

  private static byte[] encodeRow(VersionVector pinSequences, byte[] diff) {
    var writer = new ByteWriter();
    pinSequences.encode(writer);
    return writer.writeBytes(diff).toByteArray();
  }

  private byte[] encodeEmptyRow() {
    return encodeRow(fullSyncSequences, RecordDiff.EMPTY.toBytes());
  }

  private byte @Nullable [] findPendingRow(RecordKey key) {
    if (!mayHavePendingRow(key)) {
      return null;
    }
    byte[] diff = store.get(StoreTable.STAGING, getRowKey(key));
    if (diff == null) {
      return transfer.isFullSync() ? encodeEmptyRow() : null;
    }
    return diff.length == 0 ? null : diff;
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
    transfer = new Transfer();
    lastAppliedKey = null;
    appliedKeyCount = 0;
    keyFilter = null;
  }

  private static int getFilterIndex(RecordKey key) {
    return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - FILTER_BITS_LOG);
  }
}
