package io.curie.partition.catchup;

import com.google.common.collect.Iterators;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ascending keys of one round of a catch-up, as a part of the {@link ChangeIndex}. Each chunk
 * is one row of {@link StoreTable#CHANGES}.
 *
 * <pre>
 * int16(partition) 0xFF byte(number) last key  ->  list(key)
 * </pre>
 *
 * @param sequences covers the changes of all keys
 */
@Encoded
record KeyRun(int number, @Fixed long pinId, VersionVector sequences, @Nullable RecordKey lastKey) {
  /** No key starts with this byte, which is not valid in UTF-8. */
  private static final int ROW_TAG = 0xFF;

  /** Returns the prefix of all runs, which follows the partition's other rows. */
  static byte[] encodePrefix(int partition) {
    return new ByteWriter().writeShort(partition).writeByte(ROW_TAG).toByteArray();
  }

  boolean accepts(long chunkPinId, RecordKey firstKey) {
    return chunkPinId == pinId && (lastKey == null || firstKey.compareTo(lastKey) > 0);
  }

  /** Stores the ascending {@code keys}, and returns the extended run. */
  KeyRun appendKeys(Store store, int partition, List<RecordKey> keys, VersionVector changes) {
    store.put(
        StoreTable.CHANGES,
        StoreKeys.concatenate(encodeRunPrefix(partition), keys.getLast().toBytes()),
        new ByteWriter().writeList(keys, RecordKey::encode).toByteArray());
    return new KeyRun(number, pinId, sequences.max(changes), keys.getLast());
  }

  KeyCursor openKeys(StoreReader reader, int partition, @Nullable RecordKey after) {
    byte[] prefix = encodeRunPrefix(partition);
    StoreCursor rows =
        KeyRange.ofPrefix(prefix)
            .startAfter(after == null ? prefix : StoreKeys.concatenate(prefix, after.toBytes()))
            .openCursor(reader, StoreTable.CHANGES, false);
    Iterator<Iterator<RecordKey>> chunks =
        Stream.generate(rows::next)
            .takeWhile(hasRow -> hasRow)
            .map(_ -> new ByteReader(rows.getValue()).readList(RecordKey::decode).iterator())
            .iterator();
    return KeyCursor.of(
        Iterators.filter(
            Iterators.concat(chunks), key -> after == null || key.compareTo(after) > 0),
        rows::close);
  }

  private byte[] encodeRunPrefix(int partition) {
    return new ByteWriter().writeRaw(encodePrefix(partition)).writeByte(number).toByteArray();
  }
}
