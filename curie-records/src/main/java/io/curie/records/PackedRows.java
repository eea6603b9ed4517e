package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;
import static io.curie.storage.StoreKeys.isBelow;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sorted rows of a {@link TermSegment}, in blocks that take one write to {@link
 * StoreTable#STREAMS} each. Each key starts with an index fingerprint, and a block has only one.
 *
 * <pre>
 * block = prefix last key : list(bytes(key) bytes(value)) bytes(last value)
 * </pre>
 */
record PackedRows(byte[] prefix) {
  private static final int BLOCK_BYTES = 4 << 10;
  private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], null);

  record Row(byte[] key, byte[] value) {
    int getSizeBytes() {
      return key.length + value.length;
    }
  }

  /** Reads rows in ascending order. */
  final class Cursor implements AutoCloseable {
    private final StoreCursor blocks;
    private final Queue<Row> rows = new ArrayDeque<>();
    private boolean hasBlocks = true;

    private Cursor(StoreCursor blocks) {
      this.blocks = blocks;
    }

    /** Returns the first remaining row whose key is at least {@code key}, or null if none is. */
    @Nullable Row skipTo(byte[] key) {
      while (hasBlocks && (rows.isEmpty() || isBelow(rows.element().key(), key))) {
        if (rows.poll() == null) {
          hasBlocks = blocks.next();
          rows.addAll(hasBlocks ? decodeBlock(blocks, ALL_KEYS) : List.of());
        }
      }
      return rows.peek();
    }

    @Override
    public void close() {
      blocks.close();
    }
  }

  Cursor openCursor(StoreReader store, byte[] from) {
    return new Cursor(openBlocks(store, from));
  }

  /** Returns the lowest key that is above all rows. */
  byte[] readEndKey(StoreReader store) {
    var range = new KeyRange(prefix, StoreKeys.getPrefixEnd(prefix));
    try (StoreCursor blocks = range.openCursor(store, StoreTable.STREAMS, /* reverse= */ true)) {
      return blocks.next() ? StoreKeys.getSuccessor(copyLastKey(blocks)) : new byte[0];
    }
  }

  /** Writes ascending {@code rows}, whose range must not overlap that of a stored block. */
  void putRows(Store store, List<Row> rows) {
    int start = 0;
    int blockBytes = 0;
    for (int end = 1; end <= rows.size(); end++) {
      Row last = rows.get(end - 1);
      blockBytes += last.getSizeBytes();
      if (end == rows.size()
          || blockBytes >= BLOCK_BYTES
          || !Arrays.equals(last.key(), 0, Long.BYTES, rows.get(end).key(), 0, Long.BYTES)) {
        putBlock(store, rows.subList(start, end));
        start = end;
        blockBytes = 0;
      }
    }
  }

  /** Writes {@code rows} as one block, which replaces any block with the same last key. */
  void putBlock(Store store, List<Row> rows) {
    var value =
        new ByteWriter()
            .writeList(
                rows.subList(0, rows.size() - 1),
                (row, writer) -> writer.writeBytes(row.key()).writeBytes(row.value()))
            .writeBytes(rows.getLast().value());
    store.put(StoreTable.STREAMS, concatenate(prefix, rows.getLast().key()), value.toByteArray());
  }

  /** Like {@link #putBlock} for one {@code row}; returns by how many bytes the blocks grow. */
  long replaceBlock(Store store, Row row) {
    long oldBytes = getBlockBytes(store, row.key());
    putBlock(store, List.of(row));
    return getBlockBytes(store, row.key()) - oldBytes;
  }

  void deleteBlock(Store store, byte[] lastKey) {
    store.delete(StoreTable.STREAMS, concatenate(prefix, lastKey));
  }

  /** Rewrites each block that has any of {@code keys} once. */
  void deleteRows(Store store, NavigableSet<byte[]> keys) {
    byte[] nextKey = keys.isEmpty() ? null : keys.first();
    while (nextKey != null) {
      List<Row> rows = readBlock(store, nextKey, ALL_KEYS);
      if (rows.isEmpty()) {
        return;
      }
      byte[] lastKey = rows.getLast().key();
      if (rows.removeIf(row -> keys.contains(row.key()))) {
        deleteBlock(store, lastKey);
        putRows(store, rows);
      }
      nextKey = keys.higher(lastKey);
    }
  }

  /** Deletes the blocks one by one, which reads them, but leaves no range tombstone. */
  void deleteBlocks(Store store) {
    List<byte[]> blockKeys = new ArrayList<>();
    try (StoreCursor blocks = store.openPrefixCursor(StoreTable.STREAMS, prefix)) {
      while (blocks.next()) {
        blockKeys.add(blocks.getKey());
      }
    }
    blockKeys.forEach(key -> store.delete(StoreTable.STREAMS, key));
  }

  /**
   * Visits the rows in [{@code from}, {@code toExclusive}) while {@code visitor} returns true.
   * Returns false if it has not.
   */
  boolean visitRows(
      StoreReader store, byte[] from, byte[] toExclusive, boolean reverse, Predicate<Row> visitor) {
    // Blocks are stored by their last keys, so only the block at toExclusive lies outside `range`.
    var range = new KeyRange(concatenate(prefix, from), concatenate(prefix, toExclusive));
    Predicate<List<Row>> visitBlock =
        rows ->
            (reverse ? rows.reversed() : rows)
                .stream()
                    .filter(row -> !isBelow(row.key(), from) && isBelow(row.key(), toExclusive))
                    .allMatch(visitor);
    var keys = new KeyRange(from, toExclusive);
    List<Row> endRows = readBlock(store, toExclusive, keys);
    if (reverse && !visitBlock.test(endRows)) {
      return false;
    }
    if (endRows.isEmpty() || isBelow(from, endRows.getFirst().key())) {
      try (StoreCursor blocks = range.openCursor(store, StoreTable.STREAMS, reverse)) {
        while (blocks.next()) {
          if (!visitBlock.test(decodeBlock(blocks, keys))) {
            return false;
          }
        }
      }
    }
    return reverse || visitBlock.test(endRows);
  }

  private long getBlockBytes(StoreReader store, byte[] lastKey) {
    byte[] value = store.get(StoreTable.STREAMS, concatenate(prefix, lastKey));
    return value == null ? 0 : (long) lastKey.length + value.length;
  }

  /** Returns the rows of the first block that ends at or after {@code key}, or none. */
  private List<Row> readBlock(StoreReader store, byte[] key, KeyRange keys) {
    try (StoreCursor blocks = openBlocks(store, key)) {
      return blocks.next() ? decodeBlock(blocks, keys) : new ArrayList<>();
    }
  }

  private StoreCursor openBlocks(StoreReader store, byte[] from) {
    return new KeyRange(concatenate(prefix, from), StoreKeys.getPrefixEnd(prefix))
        .openCursor(store, StoreTable.STREAMS, /* reverse= */ false);
  }

  /** Returns the block's first and last row, and those between them that are in {@code keys}. */
  private List<Row> decodeBlock(StoreCursor block, KeyRange keys) {
    var reader = new ByteReader(block.getValue());
    List<Row> rows = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      byte[] key = reader.readBytes();
      if (rows.isEmpty() || (!isBelow(key, keys.from()) && isBelow(key, keys.toExclusive()))) {
        rows.add(new Row(key, reader.readBytes()));
      } else {
        reader.skip(reader.readVarInt());
      }
    }
    rows.add(new Row(copyLastKey(block), reader.readBytes()));
    return rows;
  }

  private byte[] copyLastKey(StoreCursor block) {
    byte[] blockKey = block.getKey();
    return Arrays.copyOfRange(blockKey, prefix.length, blockKey.length);
  }
}
