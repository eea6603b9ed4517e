package io.curie.storage;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values of some keys of a {@link Store} at one instant. Unlike a {@link StoreSnapshot} it
 * freezes no write buffer, so one can be opened for each batch of work on another thread.
 */
public final class KeySnapshot implements AutoCloseable {
  private final StoreTable table;
  private final List<byte[]> keys;
  private final List<BufferedWrite> activeWrites;
  private final StoreSnapshot olderData;

  KeySnapshot(
      StoreTable table, List<byte[]> keys, WriteBuffer activeBuffer, StoreSnapshot olderData) {
    this.table = table;
    this.keys = keys;
    this.olderData = olderData;
    List<WriteBuffer> buffers = List.of(activeBuffer);
    activeWrites = keys.stream().map(key -> BufferedWrite.find(buffers, table, key)).toList();
  }

  /** Returns the values as {@link StoreReader#getAll} does. Any thread may call it. */
  public IntFunction<byte @Nullable []> readValues() {
    IntFunction<byte @Nullable []> olderValues = olderData.getAll(table, keys);
    return index -> activeWrites.get(index).applyTo(olderValues.apply(index));
  }

  @Override
  public void close() {
    olderData.close();
  }
}
