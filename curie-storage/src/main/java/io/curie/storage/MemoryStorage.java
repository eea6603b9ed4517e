package io.curie.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic, single-threaded stand-in for a store's data directory, for tests and the
 * simulator. It outlives the stores opened on it: closing a store, or opening the next one, is a
 * crash that loses every write after the last checkpoint that reached this storage.
 */
public final class MemoryStorage {
  private MemoryTables tables = new MemoryTables();
  private @Nullable MemoryEngine openEngine;
  private boolean isFull;
  private int compactionCount;
  private boolean isReadSlow;
  private long readRowCount;
  private LongConsumer checkpointObserver = _ -> {};

  /**
   * Opens a store on the durable contents, and crashes the previous one.
   *
   * @param executor receives two tasks per checkpoint, one after the other: the first makes it
   *     durable and the second reports that. {@code Runnable::run} makes checkpoints synchronous.
   */
  public Store openStore(Executor executor) {
    openEngine = new MemoryEngine(executor);
    return new Store(openEngine);
  }

  /**
   * Returns how many rows its stores have read from this storage on their own thread, other than
   * through snapshots.
   */
  public long getReadRowCount() {
    return readRowCount;
  }

  /** Returns an independent copy of the durable contents, as a disk image would be. */
  public MemoryStorage copy() {
    var copy = new MemoryStorage();
    copy.tables = tables;
    return copy;
  }

  /** Reports the size of each checkpoint's buffers to {@code observer}, before they are stored. */
  public void setCheckpointObserver(LongConsumer observer) {
    checkpointObserver = observer;
  }

  /** Simulates a full disk: while {@code isFull}, checkpoints wait. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
    if (!isFull && openEngine != null) {
      openEngine.retryWrite();
    }
  }

  /** Simulates data beyond the memory; see {@link Store#isInMemory}. */
  public void setReadSlow(boolean isReadSlow) {
    this.isReadSlow = isReadSlow;
  }

  /** Returns how many compactions the stores have requested. */
  public int getCompactionCount() {
    return compactionCount;
  }

  private final class CountingCursor implements StoreCursor {
    private final StoreCursor cursor;

    CountingCursor(StoreCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public boolean next() {
      readRowCount++;
      return cursor.next();
    }

    @Override
    public byte[] getKey() {
      return cursor.getKey();
    }

    @Override
    public byte[] getValue() {
      return cursor.getValue();
    }

    @Override
    public void close() {
      cursor.close();
    }
  }

  private final class MemoryEngine implements Engine {
    private final Executor executor;
    private @Nullable Runnable blockedWrite;

    MemoryEngine(Executor executor) {
      this.executor = executor;
    }

    @Override
    public byte @Nullable [] get(StoreTable table, byte[] key) {
      readRowCount++;
      return tables.get(table, key);
    }

    @Override
    public StoreCursor openCursor(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
      return new CountingCursor(tables.openCursor(table, from, toExclusive, reverse));
    }

    @Override
    public void write(List<WriteBuffer> buffers, Runnable onDurable) {
      executeUnlessCrashed(
          () -> {
            if (isFull) {
              blockedWrite = () -> write(buffers, onDurable);
            } else {
              writeAndWait(buffers);
              executeUnlessCrashed(onDurable);
            }
          });
    }

    @Override
    public void writeAndWait(List<WriteBuffer> buffers) {
      checkpointObserver.accept(buffers.stream().mapToLong(WriteBuffer::getSizeBytes).sum());
      tables = tables.apply(buffers);
    }

    @Override
    public boolean isInMemory(StoreTable table, byte[] key) {
      return !isReadSlow;
    }

    @Override
    public List<byte @Nullable []> multiGet(List<RowKey> keys) {
      List<byte @Nullable []> values = new ArrayList<>();
      keys.forEach(key -> values.add(tables.get(key.table(), key.key())));
      return values;
    }

    /** Reads at once, so that writes and checkpoints can precede the result. */
    @Override
    public <T> void readForRequest(Supplier<T> read, Consumer<T> onRead) {
      T result = read.get();
      executeUnlessCrashed(() -> onRead.accept(result));
    }

    @Override
    public <T> void readInBackground(Supplier<T> read, Consumer<T> onRead) {
      executeUnlessCrashed(
          () -> {
            long foregroundRowCount = readRowCount;
            T result = read.get();
            readRowCount = foregroundRowCount;
            onRead.accept(result);
          });
    }

    @Override
    public StoreSnapshot openSnapshot() {
      return tables;
    }

    @Override
    public void compact(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, Runnable onCompacted) {
      compactionCount++;
      executeUnlessCrashed(onCompacted);
    }

    @Override
    public void rewriteMetadata(Runnable onRewritten) {
      executeUnlessCrashed(onRewritten);
    }

    @Override
    public boolean isOutOfSpace() {
      return blockedWrite != null;
    }

    @Override
    public long getDiskBytes() {
      return tables.getSizeBytes();
    }

    @Override
    public void close() {
      if (equals(openEngine)) {
        openEngine = null;
      }
    }

    private void retryWrite() {
      Runnable write = blockedWrite;
      blockedWrite = null;
      if (write != null) {
        write.run();
      }
    }

    private void executeUnlessCrashed(Runnable task) {
      executor.execute(
          () -> {
            if (equals(openEngine)) {
              task.run();
            }
          });
    }
  }
}
