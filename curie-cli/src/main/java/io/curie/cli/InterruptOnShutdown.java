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
    this(Thread.currentThread()::interrupt);
  }

  /** Runs {@code interruption} instead of interrupting the thread. */
  InterruptOnShutdown(Runnable interruption) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndWait(interruption)));
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void interruptAndWait(Runnable interruption) {
    if (closed.getCount() > 0) {
      interruption.run();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, CLEANUP_TIMEOUT);
    }
  }
}
