package io.curie.replication.catchup;

import io.curie.crdt.RecordKey;
import io.curie.storage.StoreReader;
import io.curie.storage.records.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the keys of a partition's stored records. */
final class StoredKeys {
  private StoredKeys() {}

  /** Returns the {@code limit} keys that follow {@code after}; fewer only at the end. */
  static List<RecordKey> list(
      StoreReader reader, int partition, @Nullable RecordKey after, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    try (var cursor = new RecordCursor(reader, partition, null, after)) {
      while (keys.size() < limit && cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
    return keys;
  }
}
