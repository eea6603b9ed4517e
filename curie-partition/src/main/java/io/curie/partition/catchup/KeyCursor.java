package io.curie.partition.catchup;

import com.google.common.collect.Iterators;
import io.curie.crdt.RecordKey;
import io.curie.records.RecordCursor;
import io.curie.storage.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Iterates over some keys of a partition in ascending order, once each. */
final class KeyCursor implements AutoCloseable {
  private final Supplier<@Nullable RecordKey> keys;
  private final Runnable onClose;
  private @Nullable RecordKey previousKey;

  /** {@code keys} never descends, may repeat a key, and returns null at the end. */
  KeyCursor(Supplier<@Nullable RecordKey> keys, Runnable onClose) {
    this.keys = keys;
    this.onClose = onClose;
  }

  static KeyCursor of(Iterator<RecordKey> keys, Runnable onClose) {
    return new KeyCursor(() -> keys.hasNext() ? keys.next() : null, onClose);
  }

  /** Iterates over the keys of the stored records that follow {@code after}. */
  static KeyCursor openStored(StoreReader reader, int partition, @Nullable RecordKey after) {
    var cursor = new RecordCursor(reader, partition, null, after);
    return new KeyCursor(() -> cursor.next() ? cursor.getKey() : null, cursor::close);
  }

  /** Like {@link #openStored}, without the history, which no catch-up transfers. */
  static KeyCursor openRecords(StoreReader reader, int partition, @Nullable RecordKey after) {
    var cursor = new RecordCursor(reader, partition, null, after);
    return new KeyCursor(() -> cursor.nextOutsideHistory() ? cursor.getKey() : null, cursor::close);
  }

  /** Returns the union of {@code cursors}. Closing it closes them. */
  static KeyCursor merge(List<KeyCursor> cursors) {
    if (cursors.size() == 1) {
      return cursors.getFirst();
    }
    List<Iterator<RecordKey>> iterators = new ArrayList<>();
    for (KeyCursor cursor : cursors) {
      iterators.add(cursor.toIterator());
    }
    return of(
        Iterators.mergeSorted(iterators, Comparator.naturalOrder()),
        () -> cursors.forEach(KeyCursor::close));
  }

  /** Returns the keys of this cursor up to and including {@code lastKey}. */
  KeyCursor limitTo(RecordKey lastKey) {
    return new KeyCursor(
        () -> {
          RecordKey key = next();
          return key == null || key.compareTo(lastKey) > 0 ? null : key;
        },
        onClose);
  }

  /** Returns the next key, or null at the end. */
  @Nullable RecordKey next() {
    RecordKey key;
    do {
      key = keys.get();
    } while (key != null && Objects.equals(key, previousKey));
    previousKey = key;
    return key;
  }

  /** Returns the remaining keys. */
  Iterator<RecordKey> toIterator() {
    return Stream.generate(this::next).takeWhile(Objects::nonNull).iterator();
  }

  /** Returns the next {@code limit} keys; fewer only at the end. */
  List<RecordKey> listNext(int limit) {
    List<RecordKey> nextKeys = new ArrayList<>();
    for (RecordKey key; nextKeys.size() < limit && (key = next()) != null; ) {
      nextKeys.add(key);
    }
    return nextKeys;
  }

  @Override
  public void close() {
    onClose.run();
  }
}
