package io.curie.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an engine's reads ahead of time on other threads, so that they wait for the disk
 * concurrently and leave their blocks in the cache. A hand-off costs more than a cached read, so
 * this is enabled for a table only while many of its reads reach the disk. Their duration does not
 * show that, because it includes preemption. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinal only indexes an array in memory.
final class Prefetcher implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_QUEUED_READ_COUNT = 1024;
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

  /** A sample reads a file of the kernel twice, which takes about as long as one cached read. */
  private static final int READS_PER_SAMPLE = 32;

  /** Without this file of Linux, nothing is prefetched. */
  private static final Path THREAD_IO_FILE = Path.of("/proc/thread-self/io");

  private static final boolean HAS_IO_ACCOUNTING = Files.isReadable(THREAD_IO_FILE);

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

  /** Queues {@code read}, or drops it if too many are queued. */
  void prefetch(StoreTable table, Supplier<? extends @Nullable Object> read) {
    executor.execute(
        () -> {
          try {
            readAndSample(table, read);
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

  void recordSample(StoreTable table, boolean isDiskRead) {
    int share = diskShares.getOpaque(table.ordinal());
    int sample = isDiskRead ? SHARE_SCALE : 0;
    diskShares.setOpaque(table.ordinal(), share + (sample - share) / AVERAGED_SAMPLE_COUNT);
  }

  private <T extends @Nullable Object> T readAndSample(StoreTable table, Supplier<T> read) {
    if (!HAS_IO_ACCOUNTING || ThreadLocalRandom.current().nextInt(READS_PER_SAMPLE) != 0) {
      return read.get();
    }
    String before = readDiskCounter();
    T result = read.get();
    recordSample(table, !readDiskCounter().equals(before));
    return result;
  }

  /** Returns a text that changes whenever this thread reads from a disk. */
  private static String readDiskCounter() {
    try {
      String counters = Files.readString(THREAD_IO_FILE, US_ASCII);
      int start = counters.indexOf("read_bytes");
      return start < 0 ? "" : counters.substring(start, counters.indexOf('\n', start));
    } catch (IOException e) {
      // For example, the process has no file descriptor left. The store does not depend on this.
      return "";
    }
  }
}
