package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ByteBufferGetStatus;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A multi-get that tells an absent key from a failed read, which {@link RocksDB#multiGetAsList}
 * does not. Thread-safe.
 */
final class RocksMultiGet {
  /** Holds one key and its value. A larger value is read again, from the block cache. */
  private static final int SLOT_BYTES = 16 << 10;

  /** Bounds the heap of one result. Further values only reach the block cache. */
  private static final int MAX_RESULT_BYTES = 512 << 10;

  private static final ThreadLocal<ByteBuffer> SLOTS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(RowLoader.MAX_BATCH_KEY_COUNT * SLOT_BYTES));

  private RocksMultiGet() {}

  /** Implements {@link Engine#multiGet}. {@code families} has the family of each key. */
  static List<byte @Nullable []> readValues(
      RocksDB database, ReadOptions options, List<ColumnFamilyHandle> families, List<byte[]> keys)
      throws RocksDBException {
    List<ByteBuffer> keyBuffers = new ArrayList<>();
    List<ByteBuffer> valueBuffers = new ArrayList<>();
    for (int index = 0; index < keys.size() && keys.get(index).length < SLOT_BYTES; index++) {
      ByteBuffer slot = SLOTS.get().slice(index * SLOT_BYTES, SLOT_BYTES).put(keys.get(index));
      valueBuffers.add(slot.slice());
      keyBuffers.add(slot.flip());
    }
    List<byte @Nullable []> values = new ArrayList<>();
    if (keyBuffers.isEmpty()) {
      return values;
    }
    long byteCount = 0;
    for (ByteBufferGetStatus result :
        database.multiGetByteBuffers(
            options, families.subList(0, keyBuffers.size()), keyBuffers, valueBuffers)) {
      Status.Code code = result.status.getCode();
      byteCount += result.requiredSize;
      if (byteCount > MAX_RESULT_BYTES) {
        break;
      } else if (code == Status.Code.NotFound) {
        values.add(null);
      } else if (code == Status.Code.Ok && result.value.remaining() == result.requiredSize) {
        byte[] value = new byte[result.requiredSize];
        result.value.get(value);
        values.add(value);
      } else {
        // This also throws the failure of a damaged block.
        values.add(database.get(families.get(values.size()), options, keys.get(values.size())));
      }
    }
    return values;
  }
}
