package io.curie.records;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One index's part of a {@link TermHistory}: an append-only log of {@link ChangeBlock}s. Writing it
 * reads and sorts nothing. Not thread-safe.
 */
final class IndexHistory {
  private static final int EXTENTS_PER_RETENTION = 8;

  /** Bounds the saved state. Each catch-up adds up to two extents. */
  private static final int MAX_EXTENT_COUNT = 256;

  /** A catch-up may write this multiple of the retained bytes. */
  private static final int CATCH_UP_SIZE_FACTOR = 4;

  private static final int MIN_BLOCK_BYTES = 512;

  /** Each page scans the cached blocks that it needs, so more of them would not be faster. */
  private static final int MAX_CACHED_BLOCK_COUNT = 32;

  /** Smaller extents are deleted without a range tombstone, which slows all reads. */
  private static final int MIN_RANGE_DELETE_BLOCK_COUNT = 64;

  /**
   * @param floorPosition all changes above it are retained
   * @param lacksPrepared whether some changes of the {@link PreparedRecords} were not recorded
   */
  @Encoded
  record Saved(
      @Fixed long fingerprint,
      long floorPosition,
      boolean lacksPrepared,
      long nextExtentId,
      List<ChangeExtent> extents,
      @Nullable ChangeExtent prepared) {}

  private final Store store;
  private final HistoryKeys keys;
  private final long retainedBytes;
  private final List<ChangeExtent> extents;

  /** The last blocks of {@link #extents}, none of which is a catch-up's. */
  private final Deque<byte[]> cachedBlocks = new ArrayDeque<>();

  /** The block that follows {@link #extents}, or nothing. */
  private ByteWriter openBlock = new ByteWriter();

  private long openBasePosition;
  private @Nullable ChangeExtent prepared;
  private ByteWriter preparedBlock = new ByteWriter();
  private boolean lacksPrepared;
  private long floorPosition;

  /** No retained change is above it. */
  private long lastPosition;

  private long nextExtentId;
  private long maxHeapBytes;
  private long cachedBytes;

  /** Identifies the content of the stored blocks, and is replaced when one is rewritten. */
  private Object contentVersion = new Object();

  IndexHistory(Store store, int partition, long retainedBytes, Saved saved) {
    this.store = store;
    this.retainedBytes = retainedBytes;
    keys = new HistoryKeys(partition, saved.fingerprint());
    extents = new ArrayList<>(saved.extents());
    prepared = saved.prepared();
    lacksPrepared = saved.lacksPrepared();
    floorPosition = saved.floorPosition();
    nextExtentId = saved.nextExtentId();
    lastPosition = extents.isEmpty() ? 0 : extents.getLast().lastPosition();
  }

  void setMaxHeapBytes(long byteCount) {
    maxHeapBytes = byteCount;
  }

  /** Writes the open blocks. */
  Saved save() {
    writeOpenBlock();
    writePreparedBlock();
    return new Saved(
        keys.indexFingerprint(), floorPosition, lacksPrepared, nextExtentId, extents, prepared);
  }

  void appendVisible(long position, byte[] keySuffix, List<Posting> postings) {
    if (openBlock.size() == 0) {
      openBasePosition = lastPosition;
      ChangeBlock.writeHeader(openBlock, openBasePosition);
    }
    ChangeBlock.writeEntry(openBlock, position - openBasePosition, keySuffix, postings);
    lastPosition = Math.max(lastPosition, position);
    if (isFull(openBlock)) {
      writeOpenBlock();
    }
  }

  void appendPrepared(byte[] keySuffix, List<Posting> postings) {
    if (lacksPrepared) {
      return;
    }
    if (preparedBlock.size() == 0) {
      ChangeBlock.writeHeader(preparedBlock, 0);
    }
    ChangeBlock.writeEntry(preparedBlock, 0, keySuffix, postings);
    if (isFull(preparedBlock)) {
      writePreparedBlock();
    }
  }

  void publishPrepared(long position) {
    writePreparedBlock();
    if (lacksPrepared) {
      floorPosition = position;
      lacksPrepared = false;
    } else if (prepared != null) {
      ChangeExtent published = prepared.withLastPosition(position);
      prepared = null;
      writeOpenBlock();
      extents.add(published);
      lastPosition = position;
      clearCache();
      deleteOldExtents();
    }
  }

  void discardPrepared() {
    if (prepared != null) {
      deleteExtent(prepared);
      prepared = null;
    }
    preparedBlock = new ByteWriter();
    lacksPrepared = false;
  }

  void deleteAllBlocks() {
    store.deletePrefix(StoreTable.STREAMS, keys.encodeIndexPrefix());
  }

  void replaceBlock(byte[] blockKey, byte[] block) {
    store.put(StoreTable.STREAMS, blockKey, block);
    contentVersion = new Object();
    clearCache();
  }

  HistoryKeys getKeys() {
    return keys;
  }

  Object getContentVersion() {
    return contentVersion;
  }

  boolean retainsChangesAbove(long position) {
    return floorPosition <= position;
  }

  boolean hasChangesAbove(long position) {
    return lastPosition > position;
  }

  /** Returns the extents with changes above {@code position}, from the oldest. */
  List<ChangeExtent> listExtents(long position) {
    return extents.stream().filter(extent -> extent.lastPosition() > position).toList();
  }

  /** Returns a copy of the block that follows the extents, if there is one. */
  List<byte[]> copyOpenBlock() {
    return openBlock.size() == 0 ? List.of() : List.of(openBlock.toByteArray());
  }

  /**
   * Returns the blocks with the changes above {@code position}, from the oldest, or null unless all
   * are on the heap.
   */
  @Nullable List<byte[]> findCachedBlocks(long position) {
    List<byte[]> blocks = new ArrayList<>(copyOpenBlock());
    if (!blocks.isEmpty() && openBasePosition <= position) {
      return blocks;
    }
    for (byte[] block : cachedBlocks.reversed()) {
      blocks.addFirst(block);
      if (new ChangeBlock(block).getBasePosition() <= position) {
        return blocks;
      }
    }
    return null;
  }

  private long getExtentBytes() {
    return retainedBytes / EXTENTS_PER_RETENTION;
  }

  /** The heap has room for the open block and two full ones. */
  private int getBlockBytes() {
    return Math.clamp(maxHeapBytes / 4, MIN_BLOCK_BYTES, ChangeExtent.BLOCK_BYTES);
  }

  private boolean isFull(ByteWriter block) {
    return block.size() >= Math.min(getBlockBytes(), getExtentBytes());
  }

  private void writeOpenBlock() {
    if (openBlock.size() == 0) {
      return;
    }
    byte[] block = openBlock.toByteArray();
    openBlock.truncate(0);
    if (block.length > 2 * getBlockBytes()) {
      openBlock = new ByteWriter();
    }
    boolean startsExtent =
        extents.isEmpty()
            || extents.getLast().isCatchUp()
            || extents.getLast().sizeBytes() >= getExtentBytes();
    ChangeExtent extent =
        startsExtent ? createExtent(/* isCatchUp= */ false) : extents.removeLast();
    extents.add(putBlock(extent, block));
    addToCache(block);
    deleteOldExtents();
  }

  private void writePreparedBlock() {
    if (preparedBlock.size() == 0) {
      return;
    }
    ChangeExtent extent = prepared == null ? createExtent(/* isCatchUp= */ true) : prepared;
    prepared = putBlock(extent, preparedBlock.toByteArray());
    preparedBlock = new ByteWriter();
    if (prepared.sizeBytes() > CATCH_UP_SIZE_FACTOR * retainedBytes) {
      discardPrepared();
      lacksPrepared = true;
    }
  }

  private ChangeExtent createExtent(boolean isCatchUp) {
    return new ChangeExtent(nextExtentId++, isCatchUp, 0, 0, 0);
  }

  private ChangeExtent putBlock(ChangeExtent extent, byte[] block) {
    store.insert(StoreTable.STREAMS, keys.encodeBlockKey(extent, extent.endBlockNumber()), block);
    return extent.addBlock(block.length, lastPosition);
  }

  private void addToCache(byte[] block) {
    cachedBlocks.add(block);
    cachedBytes += block.length;
    while (cachedBlocks.size() > MAX_CACHED_BLOCK_COUNT
        || cachedBytes > Math.max(0, maxHeapBytes - getBlockBytes())) {
      cachedBytes -= cachedBlocks.remove().length;
    }
  }

  private void clearCache() {
    cachedBlocks.clear();
    cachedBytes = 0;
  }

  /** Catch-ups have a bound of their own, so that one does not shorten the life of a cursor. */
  private void deleteOldExtents() {
    while (extents.size() > MAX_EXTENT_COUNT
        || sumBytesAfterOldest(/* isCatchUp= */ false) >= retainedBytes
        || sumBytesAfterOldest(/* isCatchUp= */ true) > CATCH_UP_SIZE_FACTOR * retainedBytes) {
      ChangeExtent oldest = extents.removeFirst();
      deleteExtent(oldest);
      floorPosition = Math.max(floorPosition, oldest.lastPosition());
    }
  }

  private long sumBytesAfterOldest(boolean isCatchUp) {
    long sizeBytes = 0;
    for (ChangeExtent extent : extents.subList(1, extents.size())) {
      sizeBytes += extent.isCatchUp() == isCatchUp ? extent.sizeBytes() : 0;
    }
    return sizeBytes;
  }

  private void deleteExtent(ChangeExtent extent) {
    if (extent.endBlockNumber() >= MIN_RANGE_DELETE_BLOCK_COUNT) {
      store.deletePrefix(StoreTable.STREAMS, keys.encodeExtentPrefix(extent));
      return;
    }
    for (int blockNumber = 0; blockNumber < extent.endBlockNumber(); blockNumber++) {
      store.delete(StoreTable.STREAMS, keys.encodeBlockKey(extent, blockNumber));
    }
  }
}
