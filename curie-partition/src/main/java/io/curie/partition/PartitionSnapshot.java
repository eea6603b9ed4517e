package io.curie.partition;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.multiraft.SnapshotSource;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.RecordCursor;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state as Raft snapshot chunks. Postings are left out, because the receiver derives
 * them from the records. A chunk is a section's index, then length-prefixed keys and values.
 */
final class PartitionSnapshot implements SnapshotSource {
  /** The sections in order; the order is part of the wire format. */
  private static final List<StoreTable> SECTIONS =
      List.of(
          StoreTable.RECORDS,
          StoreTable.STREAMS,
          StoreTable.CHANGES,
          StoreTable.STAGING,
          StoreTable.IDEMPOTENCY,
          StoreTable.METADATA);

  /** A chunk is installed in one step, and this many records take about one slice. */
  private static final int MAX_CHUNK_RECORD_COUNT = 24;

  private final StoreSnapshot snapshot;
  private final int partition;
  private final int chunkBytes;
  private int sectionIndex;
  private byte @Nullable [] lastKey;

  PartitionSnapshot(ShardServices services, int partition) {
    this.snapshot = services.store().openSnapshot();
    this.partition = partition;
    this.chunkBytes = services.environment().tuning().chunkBytes();
  }

  /** Deletes a bounded part of the partition's data, and returns true when nothing is left. */
  static boolean clearStep(ShardServices services, int partition) {
    if (!services.records().clearPartitionStep(partition)) {
      return false;
    }
    for (StoreTable table : SECTIONS.subList(1, SECTIONS.size())) {
      services.store().deletePrefix(table, getKeyPrefix(table, partition));
    }
    return true;
  }

  static void installChunk(ShardServices services, int partition, byte[] chunk) {
    var reader = new ByteReader(chunk);
    StoreTable table = SECTIONS.get(reader.readByte());
    while (reader.hasRemaining()) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readBytes();
      if (table == StoreTable.RECORDS) {
        CrdtRecord record = CrdtRecord.fromBytes(value);
        services.records().put(partition, RecordKey.fromBytes(key), CrdtRecord.EMPTY, record);
        if (record.isErased()) {
          services.purges().add(partition);
        }
      } else {
        services.store().put(table, key, value);
      }
    }
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (sectionIndex == SECTIONS.size()) {
      return null;
    }
    var chunk = new ByteWriter(chunkBytes).writeByte(sectionIndex);
    StoreTable table = SECTIONS.get(sectionIndex);
    boolean isFull = table == StoreTable.RECORDS ? copyRecords(chunk) : copyRows(table, chunk);
    if (!isFull) {
      sectionIndex++;
      lastKey = null;
    }
    return chunk.toByteArray();
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private boolean copyRecords(ByteWriter chunk) {
    RecordKey after = lastKey == null ? null : RecordKey.fromBytes(lastKey);
    try (var cursor = new RecordCursor(snapshot, partition, null, after)) {
      for (int recordCount = 0;
          chunk.size() < chunkBytes && recordCount < MAX_CHUNK_RECORD_COUNT;
          recordCount++) {
        if (!cursor.next()) {
          return false;
        }
        lastKey = cursor.getKey().toBytes();
        chunk.writeBytes(lastKey).writeBytes(cursor.getRecord().toBytes());
      }
    }
    return true;
  }

  private boolean copyRows(StoreTable table, ByteWriter chunk) {
    byte[] prefix = getKeyPrefix(table, partition);
    byte[] start = lastKey == null ? prefix : StoreKeys.getSuccessor(lastKey);
    try (StoreCursor cursor =
        snapshot.openCursor(table, start, StoreKeys.getPrefixEnd(prefix), false)) {
      while (chunk.size() < chunkBytes && cursor.next()) {
        lastKey = cursor.getKey();
        chunk.writeBytes(lastKey).writeBytes(cursor.getValue());
      }
    }
    return chunk.size() >= chunkBytes;
  }

  private static byte[] getKeyPrefix(StoreTable table, int partition) {
    return table == StoreTable.METADATA
        ? PartitionState.getMetadataKey(partition)
        : StoreKeys.getPartitionPrefix(partition);
  }
}
