package io.curie.multiraft;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import io.curie.runtime.ShardPacing;
import io.curie.storage.wal.WriteAheadLog;
import java.time.Duration;

/** Starts the log's commits, no more often than {@link ShardPacing} allows. */
final class CommitPacer {
  /** The fixed cost of a commit is negligible for a frame of this size. */
  private static final int MAX_DELAYED_BYTES = 256 << 10;

  private final WriteAheadLog log;
  private final Clock clock;
  private final Scheduler scheduler;
  private Runnable flushRequester = () -> {};
  private long lastCommitNanos = Long.MIN_VALUE / 2;
  private boolean isTimerScheduled;

  CommitPacer(WriteAheadLog log, Clock clock, Scheduler scheduler) {
    this.log = log;
    this.clock = clock;
    this.scheduler = scheduler;
  }

  /** {@code requester} causes a call of {@link #flush} in the current iteration. */
  void setFlushRequester(Runnable requester) {
    flushRequester = requester;
  }

  void flush() {
    if (log.isWriting() || log.isFrameEmpty()) {
      log.flush();
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos = lastCommitNanos + scheduler.getPacing().getCommitIntervalNanos() - nowNanos;
    if (delayNanos <= 0 || log.getEndPosition() - log.getDurablePosition() >= MAX_DELAYED_BYTES) {
      lastCommitNanos = nowNanos;
      log.flush();
    } else if (!isTimerScheduled) {
      isTimerScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            isTimerScheduled = false;
            flushRequester.run();
          });
    }
  }
}
