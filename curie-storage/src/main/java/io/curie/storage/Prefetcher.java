package io.curie.storage;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an engine's reads ahead of time on other threads, so that they wait for the disk
 * concurrently. A hand-off costs more than a cached read, so this is enabled for a table only while
 * many of its reads reach the disk. Their duration does not show that, because it includes
 * preemption. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinal only indexes an array in memory.
final class Prefetcher implements AutoCloseable {
  static final int THREAD_COUNT = 8;
  private static final int MAX_QUEUED_READ_COUNT = 1024;
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

  /** A sample costs two system calls. */
  private static final int READS_PER_SAMPLE = 32;

  private static final int SHARE_SCALE = 1 << 16;
  private static final int MIN_DISK_SHARE = SHARE_SCALE / 4;
  private static final int AVERAGED_SAMPLE_COUNT = 16;

  /** The moving average of each table's share of disk reads. A lost update is harmless. */
  private final AtomicIntegerArray diskShares = new AtomicIntegerArray(StoreTable.values().length);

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
    return diskShares.getOpaque(table.ordinal()) >= MIN_DISK_SHARE;
  }

  /** Runs {@code read} on this thread. It is no sample if a prefetch may have cached it. */
  <T extends @Nullable Object> T readNow(StoreTable table, Supplier<T> read) {
    return isEnabled(table) ? read.get() : readAndSample(table, read);
  }

  /** Queues {@code task}; returns false, without any effect, if too many are queued. */
  boolean trySubmit(Runnable task) {
    // Only the store's thread adds tasks.
    boolean hasCapacity = executor.getQueue().remainingCapacity() > 0;
    if (hasCapacity) {
      executor.execute(task);
    }
    return hasCapacity;
  }

  /** Drops the queued reads, and waits for the running ones. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  void recordSample(StoreTable table, boolean isDiskRead) {
    int share = diskShares.getOpaque(table.ordinal());
    int sample = isDiskRead ? SHARE_SCALE : 0;
    diskShares.setOpaque(table.ordinal(), share + (sample - share) / AVERAGED_SAMPLE_COUNT);
  }

  <T extends @Nullable Object> T readAndSample(StoreTable table, Supplier<T> read) {
    if (ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) != 0) {
      return read.get();
    }
    long blockCount = ThreadIoCounter.getReadBlockCount();
    T result = read.get();
    recordSample(table, ThreadIoCounter.getReadBlockCount() != blockCount);
    return result;
  }
}
