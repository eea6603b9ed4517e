package io.curie.records;

import static io.curie.storage.StoreKeys.concatenate;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.storage.KeyRange;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The store key of a record: the partition as two bytes, then the {@link RecordKey}. */
final class RecordKeys {
  private RecordKeys() {}

  static byte[] encode(int partition, RecordKey key) {
    return new ByteWriter(Short.BYTES + key.getSizeBytes())
        .writeShort(partition)
        .writeRaw(key.toBytes())
        .array();
  }

  /** Decodes the store key that occupies {@code bytes} from {@code offset} on. */
  static RecordKey decode(byte[] bytes, int offset) {
    return RecordKey.fromBytes(Arrays.copyOfRange(bytes, offset + Short.BYTES, bytes.length));
  }

  /**
   * Returns the prefix that {@code storeKey} shares with its table's other keys in its partition.
   */
  static byte[] getTablePrefix(byte[] storeKey) {
    int separatorIndex = Short.BYTES;
    while (storeKey[separatorIndex] != 0) {
      separatorIndex++;
    }
    return Arrays.copyOf(storeKey, separatorIndex + 1);
  }

  /**
   * Returns the range of the store keys of {@code partition} that are in {@code table} and follow
   * {@code after}, each prefixed with {@code namespace}. Null does not restrict.
   */
  static KeyRange getRange(
      byte[] namespace, int partition, @Nullable String table, @Nullable RecordKey after) {
    byte[] prefix =
        concatenate(
            namespace,
            table == null
                ? StoreKeys.getPartitionPrefix(partition)
                : encode(partition, RecordKey.of(table, "")));
    KeyRange range = KeyRange.ofPrefix(prefix);
    return after == null
        ? range
        : range.startAfter(concatenate(namespace, encode(partition, after)));
  }
}
