package io.curie.multiraft;

import io.curie.runtime.Clock;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The read rounds that either of two peers can confirm, as for a leader with two followers. Such a
 * round asks the peer that it costs least to ask, and the other one only if the reply is late. The
 * timer decides whom to ask, never whether a read is current.
 */
final class HedgedRounds {
  /** A shorter delay would hedge whenever the peer is in the middle of an iteration. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  private record Pair(StatusExchange first, StatusExchange second) {}

  private record Hedge(long round, long deadlineNanos, StatusExchange asked, StatusExchange spare) {
    boolean isAnswered() {
      return Math.max(asked.getAnsweredRound(), spare.getAnsweredRound()) >= round;
    }
  }

  private final Clock clock;
  private final Scheduler scheduler;
  private final Runnable flushRequester;
  private final List<Pair> nextPairs = new ArrayList<>();
  private final Queue<Hedge> hedges = new ArrayDeque<>();
  private boolean isTimerSet;

  /** {@code flushRequester} makes the host send its due batches in the current iteration. */
  HedgedRounds(Clock clock, Scheduler scheduler, Runnable flushRequester) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.flushRequester = flushRequester;
  }

  /** Includes {@code first} or {@code second} in the next round. */
  void requestRound(StatusExchange first, StatusExchange second) {
    for (Pair pair : nextPairs) {
      if ((pair.first() == first && pair.second() == second)
          || (pair.first() == second && pair.second() == first)) {
        return;
      }
    }
    nextPairs.add(new Pair(first, second));
  }

  /** Chooses the peers of {@code round}. Call it when all other output of the flush is known. */
  void startRound(long round) {
    removeAnsweredHedges();
    for (Pair pair : nextPairs) {
      StatusExchange first = pair.first();
      StatusExchange second = pair.second();
      if (!first.isRequestDue() || !second.isRequestDue()) {
        boolean prefersFirst = compareCost(first, second) <= 0;
        startHedge(round, prefersFirst ? first : second, prefersFirst ? second : first);
      }
    }
    nextPairs.clear();
    setTimer();
  }

  private void startHedge(long round, StatusExchange asked, StatusExchange spare) {
    asked.requestRound();
    long delayNanos = Math.clamp(2 * asked.getRoundTripNanos(), MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    hedges.add(new Hedge(round, clock.getMonotonicNanos() + delayNanos, asked, spare));
  }

  private static int compareCost(StatusExchange first, StatusExchange second) {
    int comparison = Integer.compare(getCostRank(first), getCostRank(second));
    return comparison != 0
        ? comparison
        : Long.compare(first.getRoundTripNanos(), second.getRoundTripNanos());
  }

  /** A request is answered soonest if it can leave now, and is free if a batch leaves anyway. */
  private static int getCostRank(StatusExchange exchange) {
    if (exchange.isSilent()) {
      return 5;
    }
    if (exchange.isRoundInFlight()) {
      return exchange.isRequestDue() ? 3 : 4;
    }
    return exchange.isRequestDue() ? 0 : exchange.isBatchDue() ? 1 : 2;
  }

  private void removeAnsweredHedges() {
    while (!hedges.isEmpty() && hedges.element().isAnswered()) {
      hedges.remove();
    }
  }

  private void setTimer() {
    if (!isTimerSet && !hedges.isEmpty()) {
      isTimerSet = true;
      long delayNanos = hedges.element().deadlineNanos() - clock.getMonotonicNanos();
      scheduler.schedule(Duration.ofNanos(delayNanos), this::askSparePeers);
    }
  }

  private void askSparePeers() {
    isTimerSet = false;
    long nowNanos = clock.getMonotonicNanos();
    removeAnsweredHedges();
    while (!hedges.isEmpty() && hedges.element().deadlineNanos() <= nowNanos) {
      hedges.remove().spare().requestRound();
      flushRequester.run();
      removeAnsweredHedges();
    }
    setTimer();
  }
}
