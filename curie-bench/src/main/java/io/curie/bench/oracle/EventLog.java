package io.curie.bench.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;

/**
 * The writes to one register, set element or counter, in the order in which they were sent. Not
 * thread-safe.
 *
 * <p>A written value <em>must be gone</em> from a view that includes a replacing write that
 * certainly observed it. It <em>must be present</em> in a view that includes it, unless some
 * replacing write possibly observed it. Any other value may be present or not.
 */
final class EventLog {
  private static final int MIN_PRUNING_SIZE = 8;
  private static final int RECENT_EVENT_COUNT = 16;
  private static final int COUNTER_EVENTS_PER_READ = 256;

  /** A put and a removal replace what they observed; an increment replaces nothing. */
  enum Kind {
    PUT,
    REMOVAL,
    INCREMENT
  }

  record Event(Write write, Kind kind, long operand) {}

  private final List<Event> events = new ArrayList<>(2);
  private int pruningSize = MIN_PRUNING_SIZE;

  List<Event> getEvents() {
    return events;
  }

  /** Appends an event. All sites hold the writes acknowledged before {@code settledNanos}. */
  void append(Event event, long settledNanos) {
    if (events.size() >= pruningSize) {
      prune(settledNanos);
      pruningSize = Math.max(MIN_PRUNING_SIZE, 2 * events.size());
    }
    events.add(event);
  }

  /** Returns whether {@code view} may hold a put whose fingerprint {@code isMatch} accepts. */
  boolean mayHold(LongPredicate isMatch, View view) {
    for (int index = events.size() - 1; index >= 0; index--) {
      Event event = events.get(index);
      if (event.kind() == Kind.PUT && isMatch.test(event.operand()) && !mustBeGone(index, view)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a put must be present although {@code isObserved} rejects its fingerprint. */
  boolean hasLostPut(LongPredicate isObserved, Observation observation) {
    int firstIndex =
        observation.isExhaustive() ? 0 : Math.max(0, events.size() - RECENT_EVENT_COUNT);
    for (int index = firstIndex; index < events.size(); index++) {
      Event event = events.get(index);
      if (event.kind() == Kind.PUT
          && !isObserved.test(event.operand())
          && mustBePresent(event, observation.view(), events)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code total} lies between the least and the greatest possible sum. */
  boolean maySumTo(long total, Observation observation) {
    if (!observation.isExhaustive()
        && ThreadLocalRandom.current().nextInt(events.size() + 1) > COUNTER_EVENTS_PER_READ) {
      return true;
    }
    List<Event> removals = new ArrayList<>();
    for (Event event : events) {
      if (event.kind() == Kind.REMOVAL) {
        removals.add(event);
      }
    }
    // The sum may wrap around; the unsigned distance from the minimum does not depend on that.
    long minimum = 0;
    long range = 0;
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      if (event.kind() != Kind.INCREMENT || event.write().isRejected()) {
        continue;
      }
      if (mustBePresent(event, observation.view(), removals)) {
        minimum += event.operand();
      } else if (removals.isEmpty() || !mustBeGone(index, observation.view())) {
        minimum += Math.min(0, event.operand());
        range += Math.abs(event.operand());
        if (range < 0) {
          return true;
        }
      }
    }
    return Long.compareUnsigned(total - minimum, range) <= 0;
  }

  private boolean mustBeGone(int index, View view) {
    Write write = events.get(index).write();
    for (int laterIndex = index + 1; laterIndex < events.size(); laterIndex++) {
      Event later = events.get(laterIndex);
      if (later.kind() != Kind.INCREMENT
          && view.includes(later.write())
          && later.write().certainlyObserved(write)) {
        return true;
      }
    }
    return write.isRejected();
  }

  private static boolean mustBePresent(Event event, View view, List<Event> replacingEvents) {
    if (!view.includes(event.write())) {
      return false;
    }
    for (int index = replacingEvents.size() - 1; index >= 0; index--) {
      Write other = replacingEvents.get(index).write();
      if (!other.equals(event.write()) && other.possiblyObserved(event.write())) {
        return false;
      }
    }
    return true;
  }

  /** Drops the events that are gone from all sites. */
  private void prune(long settledNanos) {
    events.removeIf(event -> event.write().isRejected());
    for (Event last : events.reversed()) {
      if (last.kind() != Kind.INCREMENT && last.write().isAcknowledgedBefore(settledNanos)) {
        events.removeIf(event -> last.write().certainlyObserved(event.write()));
        return;
      }
    }
    if (events.stream().allMatch(event -> event.kind() == Kind.INCREMENT)) {
      mergeIncrements(settledNanos);
    }
  }

  /** Merges the settled increments of each site and sign into the one acknowledged last. */
  private void mergeIncrements(long settledNanos) {
    Map<Integer, Event> sums = new HashMap<>();
    List<Event> unmerged = new ArrayList<>();
    for (Event event : events) {
      // Sums of amounts that fit in 32 bits cannot overflow here.
      boolean isSmall = event.operand() == (int) event.operand();
      if (isSmall && event.write().isAcknowledgedBefore(settledNanos)) {
        int group = 2 * event.write().getSite() + (event.operand() < 0 ? 1 : 0);
        sums.merge(group, event, EventLog::addIncrements);
      } else {
        unmerged.add(event);
      }
    }
    events.clear();
    events.addAll(sums.values());
    events.addAll(unmerged);
  }

  private static Event addIncrements(Event first, Event second) {
    boolean isFirstEarlier =
        first.write().isAcknowledgedBefore(second.write().getAcknowledgedNanos());
    return new Event(
        isFirstEarlier ? second.write() : first.write(),
        Kind.INCREMENT,
        first.operand() + second.operand());
  }
}
