package io.curie.simulator;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Simulated time: events in order of their due time, then of their creation. */
final class EventQueue {
  private record Event(long dueNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int comparison = Long.compare(dueNanos, other.dueNanos);
      return comparison != 0 ? comparison : Long.compare(order, other.order);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private long nowNanos;

  /** Atomic because the {@link Watchdog} reads it. */
  private final AtomicLong eventCount = new AtomicLong();

  private long maxEventCount = Long.MAX_VALUE;

  /** Makes the run fail once more than {@code count} events have been scheduled. */
  void setMaxEventCount(long count) {
    maxEventCount = count;
  }

  long getEventCount() {
    return eventCount.get();
  }

  long getNowNanos() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount.getAndIncrement(), action));
  }

  void schedule(Duration delay, Runnable action) {
    schedule(delay.toNanos(), action);
  }

  void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events until {@code condition} holds or {@code timeout} passes; returns the condition. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().dueNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      checkTermination();
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.action().run();
    }
    return true;
  }

  private void checkTermination() {
    if (eventCount.get() > maxEventCount) {
      throw new Violation(
          "termination",
          "the run exceeds maxEventCount=" + maxEventCount + " at nowNanos=" + nowNanos);
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new Violation("termination", "the run was interrupted at nowNanos=" + nowNanos);
    }
  }
}
