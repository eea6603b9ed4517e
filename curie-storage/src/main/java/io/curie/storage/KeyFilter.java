package io.curie.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a table of an engine lacks a key, so that a create reads no file. It is a Bloom
 * filter of all stored keys, which each write extends. Thread-safe.
 *
 * <p>A scan fills a new filter after the engine opens, and when the filter is full, which also
 * drops the deleted keys. That filter answers for the keys that the scan has passed. The scan
 * advances only in proportion to the reads that it would have saved; see journal/key-filter.md.
 */
final class KeyFilter {
  static final int MISSES_PER_STEP = 128;
  static final int MISSES_PER_RETRY = 1 << 16;
  static final int KEYS_PER_STEP = 4096;

  /** Bounds a step over large values. */
  private static final Duration MAX_STEP_DURATION = Duration.ofMillis(20);

  /** A growing table must not fill the new filter before the scan ends. */
  private static final int GROWTH_FACTOR = 3;

  private static final int MAX_CAPACITY = 1 << 30;

  /** Sets four bits of one word per key. When full, it has a byte per key and errs for 3%. */
  private static final class Bits {
    private final ByteBuffer words;
    private long keyCount;

    Bits(int capacity) {
      words = NativeMemory.allocate(capacity - capacity % Long.BYTES).asByteBuffer();
      for (int offset = 0; offset < words.capacity(); offset += Long.BYTES) {
        words.putLong(offset, 0);
      }
    }

    boolean mayContain(long hash) {
      return (~words.getLong(getOffset(hash)) & getMask(hash)) == 0;
    }

    void addAll(long[] hashes) {
      for (long hash : hashes) {
        if (!mayContain(hash)) {
          words.putLong(getOffset(hash), words.getLong(getOffset(hash)) | getMask(hash));
          keyCount++;
        }
      }
    }

    boolean isFull() {
      return keyCount > words.capacity() && words.capacity() < MAX_CAPACITY;
    }

    private int getOffset(long hash) {
      return (int) Math.unsignedMultiplyHigh(hash, words.capacity() / Long.BYTES) * Long.BYTES;
    }

    private static long getMask(long hash) {
      return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }
  }

  /** {@code bits} has all stored keys below {@code position}. */
  private record Scan(Bits bits, byte[] position) {}

  private final int minCapacity;
  private final AtomicInteger missCount = new AtomicInteger(MISSES_PER_STEP);
  private final AtomicBoolean isStepPending = new AtomicBoolean();

  /** Has all stored keys. Readers need no lock, because bits are only ever set. */
  private volatile @Nullable Bits complete;

  private volatile @Nullable Scan scan;

  /** {@code minCapacity} is the least number of keys that a filter has room for. */
  KeyFilter(int minCapacity, long estimatedKeyCount) {
    this.minCapacity = minCapacity;
    startScan(estimatedKeyCount);
  }

  /**
   * Returns false only if {@code key} is not stored. A write that is still in progress may be
   * ignored.
   */
  boolean mayContain(byte[] key) {
    Scan current = scan;
    Bits bits =
        current != null && StoreKeys.isBelow(key, current.position) ? current.bits : complete;
    return bits == null || bits.mayContain(KeyHash.compute(key));
  }

  /**
   * Must precede each write, with the {@link KeyHash} of each key that it stores. The previous
   * write must have ended, so that a scan which starts here finds its keys.
   */
  synchronized void addKeys(long[] hashes, long estimatedKeyCount) {
    Bits full = complete;
    Scan current = scan;
    if (full != null) {
      full.addAll(hashes);
    }
    if (current != null && current.bits.isFull()) {
      current = startScan(Math.max(estimatedKeyCount, current.bits.keyCount) + hashes.length);
    } else if (current == null && full != null && full.isFull()) {
      current = startScan(estimatedKeyCount + hashes.length);
    }
    if (current != null) {
      current.bits.addAll(hashes);
    }
  }

  /**
   * Counts a read that found nothing. If it returns true, the caller must have {@link #runStep}
   * run.
   */
  boolean recordMiss() {
    return scan != null
        && missCount.incrementAndGet() >= MISSES_PER_STEP
        && isStepPending.compareAndSet(false, true);
  }

  /** Continues the scan with a cursor that {@code cursorFactory} opens from the given key on. */
  void runStep(Function<byte[], StoreCursor> cursorFactory) {
    Scan current = scan;
    if (current != null) {
      long deadlineNanos = System.nanoTime() + MAX_STEP_DURATION.toNanos();
      LongStream.Builder hashes = LongStream.builder();
      byte[] nextPosition = null;
      try (StoreCursor cursor = cursorFactory.apply(current.position)) {
        for (int keyCount = 1; nextPosition == null && cursor.next(); keyCount++) {
          hashes.add(KeyHash.compute(cursor.getKey()));
          if (keyCount == KEYS_PER_STEP || System.nanoTime() - deadlineNanos > 0) {
            nextPosition = StoreKeys.getSuccessor(cursor.getKey());
          }
        }
      } catch (StoreException _) {
        // The failure may be transient. A read that needs a damaged block reports it.
        missCount.set(MISSES_PER_STEP - MISSES_PER_RETRY);
        isStepPending.set(false);
        return;
      }
      advanceScan(current.bits, hashes.build().toArray(), nextPosition);
    }
    missCount.set(0);
    isStepPending.set(false);
  }

  /** {@code nextPosition} is null at the end of the table. */
  private synchronized void advanceScan(Bits bits, long[] hashes, byte @Nullable [] nextPosition) {
    Scan current = scan;
    if (current != null && current.bits.equals(bits)) {
      bits.addAll(hashes);
      complete = nextPosition == null ? bits : complete;
      scan = nextPosition == null ? null : new Scan(bits, nextPosition);
    }
  }

  private Scan startScan(long keyCount) {
    var bits = new Bits(Math.clamp(GROWTH_FACTOR * keyCount, minCapacity, MAX_CAPACITY));
    var started = new Scan(bits, new byte[0]);
    scan = started;
    return started;
  }
}
