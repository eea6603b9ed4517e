package io.curie.records;

import io.curie.crdt.RecordKey;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads many records of one partition without the cache, for example from a snapshot. */
public final class RecordLookup {
  private RecordLookup() {}

  /** Returns the records of {@code keys}, in that order; see {@link StoreReader#getAll}. */
  public static Iterator<KeyedRecord> readAll(
      StoreReader reader, int partition, List<RecordKey> keys) {
    IntFunction<byte @Nullable []> rows =
        reader.getAll(
            StoreTable.RECORDS,
            keys.stream().map(key -> RecordKeys.encode(partition, key)).toList());
    LongSupplier revision = Revision.read(reader, partition)::getVisibleNumber;
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                new KeyedRecord(
                    keys.get(index), DeltaChain.decode(rows.apply(index), revision).record()))
        .iterator();
  }
}
