package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.SnapshotSource;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.RecordStore;
import io.curie.storage.RowPrefix;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rows as Raft snapshot chunks. Postings are left out, because the receiver derives
 * them from the records. A chunk is a section's index, then length-prefixed keys and values.
 */
public final class PartitionSnapshot implements SnapshotSource {
  /** The order is part of the wire format. */
  private enum Section {
    REVISION(StoreTable.METADATA),
    RECORDS(StoreTable.RECORDS),
    STAGING(StoreTable.STAGING),
    STREAMS(StoreTable.STREAMS),
    CHANGES(StoreTable.CHANGES),
    IDEMPOTENCY(StoreTable.IDEMPOTENCY),
    STATE(StoreTable.METADATA);

    final StoreTable table;

    Section(StoreTable table) {
      this.table = table;
    }

    byte[] getKeyPrefix(int partition) {
      return switch (this) {
        case REVISION -> RecordStore.getRevisionKey(partition);
        case STATE -> SavedParts.getKeyPrefix(partition);
        default -> StoreKeys.getPartitionPrefix(partition);
      };
    }
  }

  private static final List<Section> SECTIONS = List.of(Section.values());

  /** The postings of a few small records can have megabytes. */
  private static final int INSTALL_STEP_BYTES = 1 << 20;

  /** Installing this many ordinary records takes about one slice. */
  private static final int MAX_CHUNK_RECORD_COUNT = 24;

  private final StoreSnapshot snapshot;
  private final int partition;
  private final int chunkBytes;
  private int sectionIndex;
  private @Nullable StoreCursor cursor;

  public PartitionSnapshot(Store store, int partition, int chunkBytes) {
    snapshot =
        store.openSnapshot(
            SECTIONS.stream()
                .map(section -> new RowPrefix(section.table, section.getKeyPrefix(partition)))
                .toList());
    this.partition = partition;
    this.chunkBytes = chunkBytes;
  }

  /** Deletes a bounded part of the partition's data, and returns true when nothing is left. */
  public static boolean clearStep(RecordStore records, int partition) {
    if (!records.clearPartitionStep(partition)) {
      return false;
    }
    deleteSections(records.getStore(), partition, SECTIONS);
    return true;
  }

  /**
   * Deletes the rows from which a {@link PartitionState} opens. After an interrupted installation
   * they can refer to rows that never arrived. The records need {@link #clearStep}.
   */
  public static void deleteState(Store store, int partition) {
    int firstIndex = SECTIONS.indexOf(Section.STREAMS);
    deleteSections(store, partition, SECTIONS.subList(firstIndex, SECTIONS.size()));
  }

  private static void deleteSections(Store store, int partition, List<Section> sections) {
    for (Section section : sections) {
      store.deletePrefix(section.table, section.getKeyPrefix(partition));
    }
  }

  /**
   * Adds {@code chunk} to the cleared partition; runs {@code onErasure} for each erased record.
   *
   * @return null, or a chunk with the rows that this step has left
   */
  public static byte @Nullable [] installChunk(
      RecordStore records, int partition, byte[] chunk, Consumer<RecordKey> onErasure) {
    var reader = new ByteReader(chunk);
    Section section = SECTIONS.get(reader.readByte());
    BooleanSupplier hasBudget = records.getStore().createWriteBudget(INSTALL_STEP_BYTES);
    while (reader.hasRemaining()) {
      if (!hasBudget.getAsBoolean()) {
        byte[] remainder = Arrays.copyOfRange(chunk, reader.position() - 1, chunk.length);
        remainder[0] = chunk[0];
        return remainder;
      }
      byte[] key = reader.readBytes();
      byte[] value = reader.readBytes();
      switch (section) {
        case REVISION -> records.installRevision(partition, value);
        case RECORDS -> {
          boolean isErased = records.installRecordRow(partition, key, value);
          if (isErased) {
            onErasure.accept(RecordKey.fromBytes(Arrays.copyOfRange(key, Short.BYTES, key.length)));
          }
        }
        case STAGING -> records.installStagingRow(partition, key, value);
        default -> records.getStore().put(section.table, key, value);
      }
    }
    return null;
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (sectionIndex == SECTIONS.size()) {
      return null;
    }
    var chunk = new ByteWriter(chunkBytes).writeByte(sectionIndex);
    if (copyRows(SECTIONS.get(sectionIndex), chunk)) {
      sectionIndex++;
      closeCursor();
    }
    return chunk.toByteArray();
  }

  @Override
  public void close() {
    closeCursor();
    snapshot.close();
  }

  private void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  /** Fills {@code chunk}, and returns true if {@code section} has ended. */
  private boolean copyRows(Section section, ByteWriter chunk) {
    int maxRowCount = section == Section.RECORDS ? MAX_CHUNK_RECORD_COUNT : Integer.MAX_VALUE;
    if (cursor == null) {
      cursor = snapshot.openPrefixCursor(section.table, section.getKeyPrefix(partition));
    }
    for (int rowCount = 0; rowCount < maxRowCount && chunk.size() < chunkBytes; rowCount++) {
      if (!cursor.next()) {
        return true;
      }
      chunk.writeBytes(cursor.getKey()).writeBytes(cursor.getValue());
    }
    return false;
  }
}
