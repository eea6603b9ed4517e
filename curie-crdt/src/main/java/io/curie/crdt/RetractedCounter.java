package io.curie.crdt;

import io.curie.crdt.IncrementTimes.Segment;
import io.curie.crdt.Subtraction.Part;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Divides a counter at the time of one of the {@link Retractions}. The later part is the counter as
 * if the retraction had removed the earlier increments and assignments. A read computes it, so
 * nothing of it is stored. A run whose sum at that time is unknown counts whole, because a
 * retraction must not hide a later increment.
 */
final class RetractedCounter {
  enum Extent {
    NONE,
    PART,
    ALL
  }

  private final List<Entry> counter;
  private final long timeMillis;
  private final List<Entry> laterEntries = new ArrayList<>();
  private boolean hasEarlierWrite;
  private boolean hasUndividedRun;

  /** The {@code counter} has sorted entries, and no orphan floor. */
  RetractedCounter(List<Entry> counter, long timeMillis) {
    this.counter = counter;
    this.timeMillis = timeMillis;
    for (Entry total : Entries.filter(counter, Entry::isTotal)) {
      if (Counters.isContinuable(total)) {
        divideRun(Entries.selectPrefix(counter, total.copyPrefix(total.keyLength() - 1)));
      } else if (!listRestoredAmounts(total).isEmpty()) {
        divideRestoredAssignment(total);
      } else if (Counters.isSubtraction(total) || isLater(total)) {
        laterEntries.add(total);
      } else {
        hasEarlierWrite = true;
      }
    }
    laterEntries.sort(null);
  }

  Extent getExtent() {
    if (!hasEarlierWrite && !hasUndividedRun) {
      return Extent.NONE;
    }
    if (RestoredAmount.omitCancelledTimes(counter).stream().noneMatch(this::isLater)
        && counter.stream().allMatch(each -> RestoredAmount.findLatestMillis(each) < timeMillis)
        && counter.stream().filter(IncrementTimes::hasTimes).noneMatch(this::isLater)) {
      return Extent.ALL;
    }
    return hasEarlierWrite ? Extent.PART : Extent.NONE;
  }

  boolean hasUndividedRun() {
    return hasUndividedRun;
  }

  /** Returns the entries to display. A derived subtraction cancels the earlier part of a run. */
  List<Entry> listLaterEntries() {
    return switch (getExtent()) {
      case NONE -> counter;
      case PART -> laterEntries;
      case ALL -> List.of();
    };
  }

  /** Returns the stamp of the latest write. */
  Stamp getLatestStamp() {
    return Collections.max(
            Entries.filter(counter, Entry::isTotal), Comparator.comparing(Entry::stamp))
        .stamp();
  }

  private boolean isLater(Entry entry) {
    if (!entry.isTotal()) {
      return false;
    }
    return Counters.isContinuable(entry)
        ? Subtraction.listRemainingSegments(entry, counter).stream()
            .anyMatch(segment -> segment.lastMillis() >= timeMillis)
        : entry.stamp().getTimeMillis() >= timeMillis;
  }

  private static List<RestoredAmount> listRestoredAmounts(Entry entry) {
    return Counters.hasTerms(entry) ? BaseTerms.of(entry).restoredAmounts() : List.of();
  }

  /** The increments that a revert has added to {@code assignment} count by their own times. */
  private void divideRestoredAssignment(Entry assignment) {
    BaseTerms terms = BaseTerms.of(assignment);
    List<RestoredAmount> later =
        terms.restoredAmounts().stream().filter(each -> each.timeMillis() >= timeMillis).toList();
    BigInteger amount = RestoredAmount.sumAmounts(later);
    List<Entry> floors = List.of();
    Stamp stamp = assignment.stamp();
    if (isLater(assignment)) {
      hasEarlierWrite |= later.size() < terms.restoredAmounts().size();
      amount =
          amount
              .add(Counters.getAmount(assignment))
              .subtract(RestoredAmount.sumAmounts(terms.restoredAmounts()));
      floors = Counters.listIncludedFloors(assignment);
    } else {
      hasEarlierWrite = true;
      if (later.isEmpty()
          || Entries.filter(counter, Counters::isProperAssignment).stream()
              .anyMatch(this::isLater)) {
        return;
      }
      stamp = new Stamp(stamp.dot(), timeMillis);
      if (later.stream().anyMatch(RestoredAmount::isNumber)) {
        floors = Counters.listIncludedFloors(assignment);
      }
    }
    laterEntries.add(
        Counters.replaceTerms(assignment, amount, floors, terms.withRestoredAmounts(later), stamp));
  }

  /** The {@code run} is a total, and its floor if it has one. */
  private void divideRun(List<Entry> run) {
    Entry total = run.getFirst();
    Dot name = Counters.getRun(total);
    List<Subtraction> subtractions =
        Subtraction.listEffective(counter).stream()
            .flatMap(each -> each.selectRun(name).stream())
            .toList();
    NavigableSet<RunPoint> includedPoints = listIncludedPoints(total);
    RunPoint start = run.getLast().isFloor() ? RunPoint.of(run.getLast()) : RunPoint.START;
    List<Part> parts = new ArrayList<>();
    boolean hasLaterSegment = false;
    boolean wasEarlier = false;
    boolean isSumUnknown = false;
    RunPoint lower = start;
    for (Segment segment : IncrementTimes.listSegments(total)) {
      if (segment.end().sequence() <= start.sequence()) {
        continue;
      }
      boolean isEarlier = segment.firstMillis() < timeMillis;
      hasLaterSegment |= segment.lastMillis() >= timeMillis;
      isSumUnknown |=
          segment.spansTime(timeMillis)
              || (isEarlier != wasEarlier && !lower.equals(start) && isInPart(lower, subtractions));
      if (isEarlier) {
        List<RunPoint> ends =
            new ArrayList<>(includedPoints.subSet(lower, false, segment.end(), false));
        ends.add(segment.end());
        for (RunPoint end : ends) {
          parts.add(new Part(end.sequence(), 0, sumRange(lower, end, subtractions).negate()));
          lower = end;
        }
      }
      lower = segment.end();
      wasEarlier = isEarlier;
    }
    if (isSumUnknown && hasLaterSegment) {
      hasUndividedRun = true;
      parts.clear();
    }
    hasEarlierWrite |= !parts.isEmpty();
    if (!hasLaterSegment && !parts.isEmpty()) {
      return;
    }
    laterEntries.addAll(run);
    if (!parts.isEmpty()) {
      long id = Summary.hashId(name.actor(), name.sequence(), 0) + timeMillis;
      laterEntries.add(
          new Subtraction(id, name, parts.getFirst().sequence(), parts)
              .toEntry(total.copyPrefix(total.pathLength()), total.stamp())
              .withOrdinal(total.ordinal()));
    }
  }

  /** Returns the points up to which the counter's assignments include the run of {@code total}. */
  private NavigableSet<RunPoint> listIncludedPoints(Entry total) {
    NavigableSet<RunPoint> points = new TreeSet<>(Comparator.comparingLong(RunPoint::sequence));
    for (Entry assignment : Entries.filter(counter, Counters::isAssignment)) {
      Counters.listIncludedFloors(assignment).stream()
          .filter(floor -> Counters.isSameRun(floor, total))
          .forEach(floor -> points.add(RunPoint.of(floor)));
    }
    return points;
  }

  /** Returns whether one part may cancel increments on both sides of {@code point}. */
  private static boolean isInPart(RunPoint point, List<Subtraction> subtractions) {
    return subtractions.stream().anyMatch(each -> each.mayHavePartAcross(point.sequence()));
  }

  /** Returns the sum of the uncancelled increments after {@code lower} and up to {@code upper}. */
  private static BigInteger sumRange(
      RunPoint lower, RunPoint upper, List<Subtraction> subtractions) {
    return subtractions.stream()
        .flatMap(subtraction -> subtraction.parts().stream())
        .filter(part -> lower.sequence() < part.sequence() && part.sequence() <= upper.sequence())
        .map(Part::amount)
        .reduce(upper.amount().subtract(lower.amount()), BigInteger::add);
  }
}
