package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.records.RecordCursor;
import io.curie.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over some keys of a partition in ascending order. */
interface KeyCursor extends AutoCloseable {
  /** Iterates over the keys of the stored records that follow {@code after}. */
  static KeyCursor openStored(StoreReader reader, int partition, @Nullable RecordKey after) {
    var cursor = new RecordCursor(reader, partition, null, after);
    return new KeyCursor() {
      @Override
      public @Nullable RecordKey next() {
        return cursor.next() ? cursor.getKey() : null;
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  /** Returns the next key, or null at the end. */
  @Nullable RecordKey next();

  /** Returns the next {@code limit} keys; fewer only at the end. */
  default List<RecordKey> listNext(int limit) {
    List<RecordKey> keys = new ArrayList<>();
    for (RecordKey key; keys.size() < limit && (key = next()) != null; ) {
      keys.add(key);
    }
    return keys;
  }

  @Override
  void close();
}
