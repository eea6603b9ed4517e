package io.curie.storage;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an engine's reads ahead of time on other threads, so that they wait for the disk
 * concurrently and leave their blocks in the cache. A hand-off costs more than a cached read, so
 * this is enabled for a table only while many of its reads are slow. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinal only indexes an array in memory.
final class Prefetcher implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_QUEUED_READ_COUNT = 1024;
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

  /** Above a read from the page cache, and below one from a local SSD. */
  private static final long SLOW_READ_NANOS = 60_000;

  private static final int SHARE_SCALE = 1 << 16;
  private static final int MIN_SLOW_SHARE = SHARE_SCALE / 8;
  private static final int AVERAGED_READ_COUNT = 128;

  /** The moving average of each table's share of slow reads. A lost update is harmless. */
  private final AtomicIntegerArray slowShares = new AtomicIntegerArray(StoreTable.values().length);

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          IDLE_THREAD_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_READ_COUNT),
          Thread.ofPlatform().name("curie-prefetch").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  Prefetcher() {
    executor.allowCoreThreadTimeOut(true);
  }

  boolean isEnabled(StoreTable table) {
    return slowShares.getOpaque(table.ordinal()) >= MIN_SLOW_SHARE;
  }

  /** Runs {@code read} on this thread. It is timed unless a prefetch may have made it fast. */
  <T extends @Nullable Object> T readNow(StoreTable table, Supplier<T> read) {
    return isEnabled(table) ? read.get() : readTimed(table, read);
  }

  /** Queues {@code read}, or drops it if too many are queued. */
  void prefetch(StoreTable table, Supplier<? extends @Nullable Object> read) {
    executor.execute(
        () -> {
          try {
            readTimed(table, read);
          } catch (StoreException e) {
            // The read that needs the value fails in the same way, on the store's thread.
          }
        });
  }

  /** Drops the queued reads, and waits for the running ones. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  void recordRead(StoreTable table, long nanos) {
    int share = slowShares.getOpaque(table.ordinal());
    int sample = nanos >= SLOW_READ_NANOS ? SHARE_SCALE : 0;
    slowShares.setOpaque(table.ordinal(), share + (sample - share) / AVERAGED_READ_COUNT);
  }

  private <T extends @Nullable Object> T readTimed(StoreTable table, Supplier<T> read) {
    long startNanos = System.nanoTime();
    T result = read.get();
    recordRead(table, System.nanoTime() - startNanos);
    return result;
  }
}
