package io.curie.multiraft;

import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Notices the peers that are late with a read round, while any read waits that could use a {@link
 * LogSuffix} instead. One timer serves all of the shard's reads. Lateness decides only when to ask
 * for a suffix, never whether a read is current.
 */
final class LatePeers {
  /** Some reads that may be waiting for a peer. */
  interface Watcher {
    /** Acts on {@link StatusExchange#isLate}, and returns whether any of the reads still waits. */
    boolean handleLatePeers();
  }

  private static final long MIN_CHECK_INTERVAL_NANOS = 500_000;

  private final Environment environment;
  private final List<StatusExchange> exchanges;
  private final Queue<Watcher> watchers = new ArrayDeque<>();
  private boolean isCheckScheduled;

  LatePeers(Environment environment, List<StatusExchange> exchanges) {
    this.environment = environment;
    this.exchanges = exchanges;
  }

  /** Calls {@code watcher} after each check, until it returns false. */
  void addWatcher(Watcher watcher) {
    watchers.add(watcher);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (isCheckScheduled || watchers.isEmpty()) {
      return;
    }
    isCheckScheduled = true;
    long nowNanos = environment.clock().getMonotonicNanos();
    long delayNanos = Duration.ofMillis(100).toNanos();
    for (StatusExchange exchange : exchanges) {
      delayNanos = Math.min(delayNanos, exchange.getNanosUntilLate(nowNanos));
    }
    environment
        .scheduler()
        .schedule(
            Duration.ofNanos(Math.max(MIN_CHECK_INTERVAL_NANOS, delayNanos)), this::checkPeers);
  }

  private void checkPeers() {
    long nowNanos = environment.clock().getMonotonicNanos();
    exchanges.forEach(exchange -> exchange.updateLateness(nowNanos));
    for (int count = watchers.size(); count > 0; count--) {
      Watcher watcher = watchers.remove();
      if (watcher.handleLatePeers()) {
        watchers.add(watcher);
      }
    }
    isCheckScheduled = false;
    scheduleCheck();
  }
}
