package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PrefetcherTest {
  @Test
  void isEnabledForATableOnlyWhileManyOfItsReadsReachTheDisk() {
    try (var prefetcher = new Prefetcher()) {
      recordReads(prefetcher, 2);
      assertThat(prefetcher.isEnabled(StoreTable.RECORDS)).isTrue();
      assertThat(prefetcher.isEnabled(StoreTable.POSTING_BLOCKS)).isFalse();

      recordReads(prefetcher, 50);
      assertThat(prefetcher.isEnabled(StoreTable.RECORDS)).isFalse();
    }
  }

  @Test
  void staysDisabledWhenReadsWaitWithoutTheDisk() {
    try (var prefetcher = new Prefetcher()) {
      for (int index = 0; index < 1000; index++) {
        prefetcher.readNow(
            StoreTable.RECORDS,
            () -> {
              LockSupport.parkNanos(100_000);
              return "value";
            });
      }
      assertThat(prefetcher.isEnabled(StoreTable.RECORDS)).isFalse();
    }
  }

  @Test
  void dropsReadsWhenItsQueueIsFullAndWaitsForRunningOnesOnClose() throws InterruptedException {
    var started = new CountDownLatch(1);
    var permits = new Semaphore(0);
    var startedCount = new AtomicInteger();
    var finishedCount = new AtomicInteger();
    try (var prefetcher = new Prefetcher()) {
      for (int index = 0; index < 5000; index++) {
        prefetcher.trySubmit(
            () -> {
              startedCount.incrementAndGet();
              started.countDown();
              permits.acquireUninterruptibly();
              finishedCount.incrementAndGet();
            });
      }
      started.await();
      permits.release(5000);
    }
    assertThat(finishedCount).hasValue(startedCount.get()).hasValueLessThan(2000);
  }

  /** Records reads of which every {@code period}th reaches the disk. */
  private static void recordReads(Prefetcher prefetcher, int period) {
    for (int index = 0; index < 1000; index++) {
      prefetcher.recordSample(StoreTable.RECORDS, index % period == 0);
    }
  }
}
