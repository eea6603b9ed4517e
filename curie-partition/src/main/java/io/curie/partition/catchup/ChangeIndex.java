package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys that changed, for sites that lag by more than the backlog. It stays empty while all
 * sites keep up. Each applied change is in the backlog, in this index or below the horizon.
 *
 * <p>Replicas truncate their backlogs at different points, so their indexes differ; each is
 * complete. Row in {@link StoreTable#CHANGES}: partition, escaped key, source of the change; the
 * value is a vector that covers the change. One row per source makes every write blind.
 */
public final class ChangeIndex {
  /** The backlog for connected sites, as a multiple of the bound for sites that are cut off. */
  private static final int CONNECTED_BACKLOG_FACTOR = 128;

  /** Iterates over the changed keys in ascending order. */
  static final class ChangedKeys implements KeyCursor {
    private final StoreCursor cursor;
    private final VersionVector sequences;
    private @Nullable RecordKey previousKey;

    /** Lists the keys after {@code after} with a change that {@code sequences} does not cover. */
    ChangedKeys(
        StoreReader reader, int partition, @Nullable RecordKey after, VersionVector sequences) {
      byte[] prefix = StoreKeys.getPartitionPrefix(partition);
      byte[] start = after == null ? prefix : startRow(partition, after).toByteArray();
      this.cursor =
          reader.openCursor(StoreTable.CHANGES, start, StoreKeys.getPrefixEnd(prefix), false);
      this.sequences = sequences;
      this.previousKey = after;
    }

    @Override
    public @Nullable RecordKey next() {
      while (cursor.next()) {
        RecordKey key = readKey(cursor.getKey());
        if (!Objects.equals(key, previousKey)
            && !sequences.covers(VersionVector.decode(new ByteReader(cursor.getValue())))) {
          previousKey = key;
          return key;
        }
      }
      return null;
    }

    @Override
    public void close() {
      cursor.close();
    }
  }

  private final Store store;
  private final int partition;
  private final Tuning tuning;
  private final DeltaLog deltas;

  /** A receiver that has not applied these sequences needs a full sync. */
  private VersionVector horizon = VersionVector.EMPTY;

  /** The part of the backlog that is already indexed. */
  private VersionVector indexedSequences = VersionVector.EMPTY;

  /** Covers every row. */
  private VersionVector newestChange = VersionVector.EMPTY;

  private long writeCount;

  /** Opens the index from what {@link #save} wrote to {@code saved}, or empty if that is null. */
  public ChangeIndex(
      Store store, int partition, Tuning tuning, DeltaLog deltas, @Nullable ByteReader saved) {
    this.store = store;
    this.partition = partition;
    this.tuning = tuning;
    this.deltas = deltas;
    if (saved != null) {
      horizon = VersionVector.decode(saved);
      indexedSequences = VersionVector.decode(saved);
      newestChange = VersionVector.decode(saved);
      writeCount = saved.readVarLong();
    }
  }

  public void save(ByteWriter writer) {
    horizon.encode(writer);
    indexedSequences.encode(writer);
    newestChange.encode(writer);
    writer.writeVarLong(writeCount);
  }

  /**
   * Bounds the backlog and this index.
   *
   * @param acknowledged the sequences that every site has applied
   * @param delivered the sequences that every connected site has received
   */
  public void prune(VersionVector acknowledged, VersionVector delivered) {
    raiseHorizon(acknowledged);
    VersionVector overflow = deltas.findBacklogBoundary(tuning.backlogBytes());
    indexBacklog(overflow);
    VersionVector connectedOverflow =
        deltas.findBacklogBoundary(CONNECTED_BACKLOG_FACTOR * tuning.backlogBytes());
    VersionVector truncation = overflow.min(delivered).max(connectedOverflow).max(acknowledged);
    if (!acknowledged.covers(truncation)) {
      // A catch-up will follow. Its pin would otherwise index the backlog of all partitions at
      // once.
      complete();
    }
    deltas.truncate(truncation);
    if (writeCount > tuning.changeIndexWriteCount()) {
      raiseHorizon(newestChange);
    }
  }

  /** Drops the backlog that {@code sequences} covers, and keeps only its keys. */
  public void dropBacklog(VersionVector sequences) {
    indexBacklog(sequences);
    deltas.truncate(sequences);
  }

  /** Indexes the whole backlog, and returns the horizon below which the index is incomplete. */
  VersionVector complete() {
    indexBacklog(deltas.getAppliedSequences());
    return horizon;
  }

  /** Records that the catch-up {@code catchUpId} changed {@code key} within {@code sequences}. */
  void recordJoin(RecordKey key, long catchUpId, VersionVector sequences) {
    // Every site may have acknowledged the rows before they are applied, and no pruning follows.
    if (!horizon.covers(sequences)) {
      put(startRow(partition, key).writeLong(catchUpId), sequences);
    }
  }

  /** Gives up the changes that {@code sequences} covers. */
  void raiseHorizon(VersionVector sequences) {
    horizon = horizon.max(sequences);
    if (writeCount > 0 && horizon.covers(newestChange)) {
      store.deletePrefix(StoreTable.CHANGES, StoreKeys.getPartitionPrefix(partition));
      newestChange = VersionVector.EMPTY;
      writeCount = 0;
    }
  }

  private void indexBacklog(VersionVector through) {
    deltas.forEachChange(
        indexedSequences.max(horizon),
        through,
        (key, dot) ->
            put(
                startRow(partition, key).writeInt(dot.actor()),
                VersionVector.EMPTY.with(dot.actor(), dot.sequence())));
    indexedSequences = indexedSequences.max(through);
  }

  private void put(ByteWriter row, VersionVector change) {
    var value = new ByteWriter();
    change.encode(value);
    store.put(StoreTable.CHANGES, row.toByteArray(), value.toByteArray());
    newestChange = newestChange.max(change);
    writeCount++;
  }

  /** Writes 0x00 as 0x00 0x01 and ends with 0x00 0x00, so that a suffix cannot change the order. */
  private static ByteWriter startRow(int partition, RecordKey key) {
    var writer = new ByteWriter().writeShort(partition);
    for (byte value : key.toBytes()) {
      writer.writeByte(value);
      if (value == 0) {
        writer.writeByte(1);
      }
    }
    return writer.writeShort(0);
  }

  private static RecordKey readKey(byte[] row) {
    var key = new ByteWriter(row.length);
    int index = Short.BYTES;
    while (row[index] != 0 || row[index + 1] != 0) {
      key.writeByte(row[index]);
      index += row[index] == 0 ? 2 : 1;
    }
    return RecordKey.fromBytes(key.toByteArray());
  }
}
