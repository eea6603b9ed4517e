package io.curie.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Until it is closed, SIGTERM and SIGINT interrupt the thread that created it, and the JVM waits
 * for that thread's cleanup.
 */
final class InterruptOnShutdown implements AutoCloseable {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

  private final CountDownLatch closed = new CountDownLatch(1);

  InterruptOnShutdown() {
    Thread owner = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndWait(owner)));
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void interruptAndWait(Thread owner) {
    if (closed.getCount() > 0) {
      owner.interrupt();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, CLEANUP_TIMEOUT);
    }
  }
}
