package io.curie.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import java.util.function.IntFunction;
import java.util.Objects;
/**
 * The values of some keys of a {@link Store} at one instant, for optimistic work on another thread.
 * Unlike a {@link StoreSnapshot} it freezes no write buffer, so one can be opened for each batch.
 */
public final class KeySnapshot implements AutoCloseable {
  private final StoreTable table;
  private final List<byte[]> keys;

  /** The store's live list of buffers, oldest first. */
  private final List<WriteBuffer> buffers;

  /** The buffer that was active at that instant, and its effect on each key. */
  private final Object bufferIdentity;

  private final List<BufferedWrite> bufferedWrites;

  /** The data older than that buffer, or null once this snapshot is closed. */
  private @Nullable StoreSnapshot olderData;

  KeySnapshot(StoreTable table, List<byte[]> keys, List<WriteBuffer> buffers, StoreSnapshot olderData) {
    this.table = table;
    this.keys = keys;
    this.buffers = buffers;
    this.olderData = olderData;
    List<WriteBuffer> active = List.of(buffers.getLast());
    bufferIdentity = active.getFirst().getIdentity();
    bufferedWrites = keys.stream().map(key -> BufferedWrite.find(active, table, key)).toList();
  }

  /** Returns the values as {@link StoreReader#getAll} does. Any thread may call it until closed. */
  public IntFunction<byte @Nullable []> readValues() {
    IntFunction<byte @Nullable []> olderValues =
        Objects.requireNonNull(olderData, "the snapshot is closed").getAll(table, keys);
    return index -> bufferedWrites.get(index).applyTo(olderValues.apply(index));
  }

  /**
   * Returns true only if the store still has this snapshot's value for the key at {@code index}. It
   * reads only memory, and works after {@link #close}. Call it on the store's thread.
   */
  public boolean isUnchanged(int index) {
    for (int start = buffers.size() - 1; start >= 0; start--) {
      if (buffers.get(start).getIdentity().equals(bufferIdentity)) {
        return BufferedWrite.find(buffers.subList(start, buffers.size()), table, keys.get(index))
            .hasSameEffect(bufferedWrites.get(index));
      }
    }
    return false; // A checkpoint has taken the later writes.
  }

  @Override
  public void close() {
    if (olderData != null) {
      olderData.close();
      olderData = null;
    }
  }
}
