package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.crdt.CounterHistory.Increment;
import io.curie.crdt.CounterHistory.Range;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.Subtraction.Part;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Computes one counter as it would be without a job, and its difference from the record. Two sites
 * that both apply the difference agree on the value.
 */
final class CounterRevert {
  /** Bounds the size of a {@link Subtraction}, which outlasts its {@link Cancellation}. */
  private static final int MAX_PART_COUNT = 16;

  private final JobHistory history;
  private final CounterHistory counter;
  private final String job;
  private final byte[] path;
  private final List<Entry> current;
  private final List<Entry> removals = new ArrayList<>();
  private final List<Entry> additions = new ArrayList<>();
  private boolean isKept;

  /** Plans the slot of {@code changes}, whose entries in the record are {@code stored}. */
  CounterRevert(JobHistory history, String job, List<Change> changes, List<Entry> stored) {
    this.history = history;
    this.job = job;
    path = changes.getFirst().slot().getPath();
    current = stored;
    counter = new CounterHistory(history, job, changes, stored);
    isKept = counter.isKept();
    removals.addAll(Entries.filter(current, counter::isSingleWriteOfJob));
    List<Range> resetRanges = counter.listResetRanges();
    cancelIncrements(resetRanges);
    boolean hasJobEntries = !removals.stream().allMatch(Counters::isSubtraction);
    if (hasJobEntries) {
      // A rejoin can split off all remaining increments of a run, whose total would display 0.
      counter.listCurrentRuns().stream()
          .filter(Range::isEmpty)
          .map(Range::total)
          .forEach(removals::add);
    }
    if (counter.hasUnblockedReset()) {
      removals.addAll(Entries.filter(current, counter::isRestoredAssignment));
    }
    Cancellation cancellation = counter.createCancellation(Increment::presentRun, removals);
    if (!cancellation.isEmpty()) {
      additions.add(cancellation.toEntry(path, RevertPlan.UNTIMED_STAMP));
    }
    restoreAssignments(resetRanges);
    List<Entry> target = applyPlan(current);
    boolean isCorrected =
        counter.mayHaveBeenCorrected()
            && !Counters.listValues(target).equals(Counters.listValues(current));
    isKept |= isCorrected;
    if (isCorrected || (!hasJobEntries && isEquivalent(target, current))) {
      removals.clear();
      // A form in another site may have read the job's writes before their removal.
      boolean mayHaveBase =
          !isCorrected && !counter.isObservedByRevert() && listAssignedAmounts(current).isEmpty();
      additions.removeIf(entry -> !mayHaveBase || !Counters.isCancellation(entry));
    }
  }

  /** Returns the sorted {@code entries} of the counter after the changes so far. */
  private List<Entry> applyPlan(List<Entry> entries) {
    return Entries.removeOrphanFloors(
        Entries.merge(Slot.subtract(entries, removals), additions.stream().sorted().toList()));
  }

  List<Entry> listRemovals() {
    return removals;
  }

  /**
   * Returns floors, a cancellation, subtractions, and restored entries with their former stamps.
   */
  List<Entry> listAdditions() {
    return additions;
  }

  /** Returns whether a foreign write keeps a part of the job from being undone. */
  boolean isKept() {
    return isKept;
  }

  /** Returns whether an earlier revert has had the effect of {@code target}. */
  private static boolean isEquivalent(List<Entry> target, List<Entry> current) {
    // Equal values are not enough, since the job's writes may add up to what they have removed.
    if (!listSubtractionEnds(current).containsAll(listSubtractionEnds(target))
        || listAssignedAmounts(target).isEmpty() != listAssignedAmounts(current).isEmpty()) {
      return false;
    }
    // A conditional floor, which current has applied, would apply to the target too.
    return Counters.listValues(target).equals(Counters.listValues(current))
        || (!listAssignedAmounts(target).isEmpty()
            && listAssignedAmounts(target).equals(listAssignedAmounts(current))
            && Counters.getValue(Counters.selectIncrements(target))
                .equals(Counters.getValue(Counters.selectIncrements(current)))
            && Subtraction.listEffective(target).equals(Subtraction.listEffective(current)));
  }

  private static Set<List<Long>> listSubtractionEnds(List<Entry> entries) {
    return Subtraction.listEffective(entries).stream()
        .map(subtraction -> List.of(subtraction.id(), subtraction.getLastSequence()))
        .collect(Collectors.toSet());
  }

  private static Set<BigInteger> listAssignedAmounts(List<Entry> entries) {
    return entries.stream()
        .filter(Counters::isProperAssignment)
        .map(Counters::getAmount)
        .collect(Collectors.toSet());
  }

  /** Removes each run that has only the job's increments, and subtracts them from the others. */
  private void cancelIncrements(List<Range> resetRanges) {
    Set<Increment> undone = new HashSet<>();
    resetRanges.forEach(range -> undone.addAll(counter.listIncrements(range)));
    Map<Dot, List<Part>> partsByRun = new TreeMap<>();
    Map<Dot, Stamp> formerStamps = new HashMap<>();
    Map<Dot, Long> firstSequences = new HashMap<>();
    for (Range run : counter.listCurrentRuns()) {
      List<Increment> own = counter.listIncrements(run);
      if (own.isEmpty()) {
        continue;
      }
      List<Long> includedSequences =
          Entries.filter(
                  current,
                  entry -> Counters.isProperAssignment(entry) && !history.isJobEntry(entry))
              .stream()
              .map(assignment -> getIncludedPoint(assignment, run).sequence())
              .toList();
      own.stream()
          .filter(each -> includedSequences.stream().allMatch(last -> last < each.sequence()))
          .forEach(undone::add);
      if (counter.isOnlyJob(run)) {
        removals.add(run.total());
        additions.add(Counters.createFloor(run.total()));
      } else {
        partsByRun
            .computeIfAbsent(own.getFirst().run(), _ -> new ArrayList<>())
            .addAll(createParts(own, includedSequences));
        if (history.isJobEntry(run.total())) {
          formerStamps.put(own.getFirst().run(), counter.findForeignTotal(run.total()).stamp());
        }
        firstSequences.merge(own.getFirst().run(), own.getFirst().sequence(), Math::min);
      }
    }
    removals.addAll(
        Entries.filter(
            current,
            entry ->
                Counters.isSubtraction(entry) && counter.isOwnSubtraction(Subtraction.of(entry))));
    partsByRun.forEach(
        (run, parts) -> {
          parts.sort(Comparator.comparingLong(Part::sequence));
          var subtraction =
              new Subtraction(
                  Subtraction.computeId(job, run),
                  run,
                  firstSequences.getOrDefault(run, 1L),
                  parts);
          additions.add(
              subtraction.toEntry(path, formerStamps.getOrDefault(run, RevertPlan.UNTIMED_STAMP)));
        });
    counter.addRevertedIncrements(undone);
    for (Entry base : Entries.filter(current, Counters::isBase)) {
      BaseTerms terms = BaseTerms.of(base);
      counter
          .streamIncrements()
          .filter(each -> terms.containsIncrement(each.presentRun(), each.sequence()))
          .filter(_ -> current.stream().noneMatch(Counters::isProperAssignment))
          .forEach(undone::add);
    }
    isKept |=
        counter
            .streamIncrements()
            .anyMatch(increment -> !increment.isExpired() && !undone.contains(increment));
  }

  /** No part spans one of {@code includedSequences}, up to which an assignment includes the run. */
  private static List<Part> createParts(List<Increment> own, List<Long> includedSequences) {
    List<Part> parts = new ArrayList<>();
    int groupSize = Math.ceilDiv(own.size(), MAX_PART_COUNT);
    BigInteger amount = BigInteger.ZERO;
    for (int index = 0; index < own.size(); index++) {
      long sequence = own.get(index).sequence();
      long next = index + 1 < own.size() ? own.get(index + 1).sequence() : Long.MAX_VALUE;
      amount = amount.subtract(own.get(index).amount());
      if (next == Long.MAX_VALUE
          || (index + 1) % groupSize == 0
          || includedSequences.stream().anyMatch(last -> sequence <= last && last < next)) {
        parts.add(new Part(sequence, amount));
        amount = BigInteger.ZERO;
      }
    }
    return parts;
  }

  private static RunPoint getIncludedPoint(Entry assignment, Range range) {
    return getIncludedPoint(Counters.listIncludedFloors(assignment), range);
  }

  private static RunPoint getIncludedPoint(List<Entry> floors, Range range) {
    return floors.stream()
        .filter(floor -> Counters.isSameRun(floor, range.total()))
        .map(RunPoint::of)
        .reduce(RunPoint.START, RunPoint::max);
  }

  /** Gives each foreign assignment, or else a new one, the increments that the resets removed. */
  private void restoreAssignments(List<Range> resetRanges) {
    List<Entry> remaining = Slot.subtract(current, removals);
    List<Entry> removed = counter.listRemovedSingleWrites();
    Map<Long, Entry> removedIncrements = new LinkedHashMap<>();
    for (Entry entry : removed) {
      Long id = Counters.findIncrementId(entry);
      if (id != null) {
        removedIncrements.putIfAbsent(id, entry);
      }
    }
    remaining.forEach(entry -> removedIncrements.remove(Counters.findIncrementId(entry)));
    List<Subtraction> subtractions =
        Subtraction.listEffective(List.copyOf(concatenate(removed, remaining))).stream()
            .filter(subtraction -> !counter.isOwnSubtraction(subtraction))
            .toList();

    List<Entry> present = Entries.filter(remaining, Counters::isProperAssignment);
    List<Entry> assignments = concatenate(present, Entries.filter(removed, Counters::isAssignment));
    List<Stamp> stamps = new ArrayList<>();
    removedIncrements.values().forEach(entry -> stamps.add(entry.stamp()));
    resetRanges.stream()
        .filter(range -> !counter.isOnlyJob(range))
        .forEach(range -> stamps.add(counter.findForeignTotal(range.total()).stamp()));
    if (assignments.isEmpty()) {
      assignments.addAll(
          convertBases(resetRanges, removedIncrements, subtractions, !stamps.isEmpty()));
    }
    if (assignments.isEmpty() && !stamps.isEmpty()) {
      assignments.add(
          Counters.createAssignment(
              path, BigInteger.ZERO, List.of(), omitEventTime(combineStamps(stamps))));
    }
    List<Entry> ties =
        RevertPlanner.selectTies(present, assignments.subList(present.size(), assignments.size()));
    // Concurrent reverts each restore a copy, and restoring all copies would double them.
    Set<Map.Entry<Long, ByteBuffer>> contents = new HashSet<>();
    for (int index = 0; index < assignments.size(); index++) {
      Entry former = assignments.get(index);
      Entry restored = addRemoved(former, resetRanges, removedIncrements, subtractions);
      var value = ByteBuffer.wrap(restored.readValue().readRaw(restored.valueLength()));
      boolean isNew = contents.add(Map.entry(former.stamp().timestampMillis(), value));
      if (index < present.size()) {
        if (restored.hasSameValue(former) && !ties.contains(former)) {
          continue;
        }
        removals.add(former);
      }
      if (isNew) {
        additions.add(restored);
      }
    }
    restoreTimes(stamps);
  }

  /** An assignment that only stands for increments must not refuse the late ones. */
  private static Stamp omitEventTime(Stamp stamp) {
    return new Stamp(stamp.dot(), stamp.timestampMillis() & ~Stamp.EVENT_TIME_BIT);
  }

  /** Returns the latest of {@code stamps}, which orders types if any of them does. */
  private static Stamp combineStamps(List<Stamp> stamps) {
    Stamp latest = Collections.max(stamps);
    long orderBit = stamps.stream().anyMatch(Stamp::ordersTypes) ? Stamp.ORDERS_TYPES_BIT : 0;
    return new Stamp(latest.dot(), latest.timestampMillis() | orderBit);
  }

  /**
   * An assignment keeps its own time, so increments of 0 carry the latest time and event time of
   * the restored increments, which have {@code stamps}. Those order a conflict of types.
   */
  private void restoreTimes(List<Stamp> stamps) {
    for (List<Stamp> selected :
        List.of(stamps.stream().filter(Stamp::hasEventTime).toList(), stamps)) {
      if (selected.isEmpty()) {
        continue;
      }
      Stamp stamp = combineStamps(selected);
      List<Stamp> existing =
          Entries.filter(Subtraction.omitCancelledTotals(applyPlan(current)), Entry::isTotal)
              .stream()
              .map(Entry::stamp)
              .toList();
      if (existing.stream().allMatch(each -> each.getTimeMillis() < stamp.getTimeMillis())
          || existing.stream().allMatch(stamp::hasLaterEventThan)
          || (stamp.ordersTypes() && existing.stream().noneMatch(Stamp::ordersTypes))) {
        // The plan gives the run its real name.
        var run = new Dot(RevertPlan.UNTIMED_STAMP.dot().actor(), additions.size() + 1L);
        additions.add(
            Entry.of(Counters.createTotalKey(path, run), BigInteger.ZERO.toByteArray(), stamp));
      }
    }
  }

  /**
   * Returns, for each foreign base, an assignment of what it adds to the remaining and the restored
   * increments. Returns none if the record's own bases suffice, and not {@code restoresIncrements}.
   */
  private List<Entry> convertBases(
      List<Range> resetRanges,
      Map<Long, Entry> removedIncrements,
      List<Subtraction> subtractions,
      boolean restoresIncrements) {
    List<Entry> totals = Counters.selectIncrements(current);
    Set<Long> countedIds = new HashSet<>(removedIncrements.keySet());
    countedIds.addAll(Counters.collectIdempotentFloors(applyPlan(totals)).keySet());
    List<Entry> assignments = new ArrayList<>();
    List<Entry> bases = counter.listForeignBases(resetRanges);
    history
        .listForeignCancellations(EntryKey.appendKind(path, EntryKey.COUNTER))
        .forEach(cancellation -> cancellation.applyTo(bases));
    // A rejoin does not rename the runs in the history's bases.
    counter.createCancellation(Increment::run, removals).applyTo(bases);
    for (Entry former : bases) {
      Entry renamed = current.contains(former) ? former : counter.addRenamedFloors(former);
      List<Entry> entries = applyPlan(concatenate(totals, List.of(renamed)));
      Entry base = entries.getLast();
      BaseTerms terms = BaseTerms.of(base);
      BigInteger amount =
          Counters.getValue(entries).subtract(Counters.getValue(Counters.removeBases(entries)));
      List<Entry> floors = listRemovedFloors(base, entries);
      for (Range range : resetRanges) {
        // addRemoved skips a range that one of the floors includes.
        RunPoint included = getIncludedPoint(floors, range);
        var rest = new Range(range.total(), range.lower().max(included), range.upper());
        for (Range common : intersect(rest, terms)) {
          amount = amount.subtract(counter.sumForeignIncrements(common, subtractions));
        }
      }
      for (Entry floor : Counters.collectIdempotentFloors(List.of(base)).values()) {
        Long id = Counters.findIncrementId(floor);
        if (!countedIds.contains(id)) {
          floors.add(floor);
        } else if (removedIncrements.containsKey(id)
            && terms.containsSingleWrite(Counters.getRun(floor))) {
          amount = amount.subtract(Counters.getAmount(floor));
        }
      }
      floors.sort(Entry::compareKey);
      assignments.add(Counters.createAssignment(path, amount, floors, omitEventTime(base.stamp())));
    }
    List<Entry> converted = concatenate(applyPlan(totals), assignments.stream().sorted().toList());
    return restoresIncrements
            || (!assignments.isEmpty()
                && !Counters.listValues(converted).equals(Counters.listValues(applyPlan(current))))
        ? assignments
        : List.of();
  }

  /**
   * Returns floors for the increments that {@code base} sums and {@code entries} have lost. With
   * them in the base's assignment, the revert of their removal does not add them again. A floor
   * includes its run from the start, so there is none for a run that the base sums only in part.
   */
  private static List<Entry> listRemovedFloors(Entry base, List<Entry> entries) {
    List<BaseTerms.Span> spans = BaseTerms.of(base).spans();
    List<Entry> floors = new ArrayList<>();
    for (Entry included :
        Entries.filter(Counters.listIncludedFloors(base), Counters::isContinuable)) {
      List<Entry> run = Counters.listRemainingRun(included, entries);
      Entry floor = run.isEmpty() ? included : run.getLast();
      if (floor.isFloor()
          && spans.stream()
              .anyMatch(
                  span ->
                      span.lower().sequence() == 0
                          && span.contains(
                              Counters.getRun(floor), Counters.getLastSequence(floor)))) {
        floors.add(floor);
      }
    }
    return floors;
  }

  private static List<Range> intersect(Range range, BaseTerms terms) {
    return terms.spans().stream()
        .filter(span -> BaseTerms.isSameDot(span.run(), range.getRun()))
        .map(
            span ->
                new Range(
                    range.total(),
                    range.lower().max(span.lower()),
                    range.upper().min(span.upper())))
        .filter(common -> !common.isEmpty())
        .distinct()
        .toList();
  }

  static List<Entry> concatenate(List<Entry> first, List<Entry> second) {
    List<Entry> entries = new ArrayList<>();
    Iterables.concat(first, second).forEach(entries::add);
    return entries;
  }

  /** Returns {@code assignment} plus the removed foreign increments that it does not include. */
  private Entry addRemoved(
      Entry assignment,
      List<Range> resetRanges,
      Map<Long, Entry> removedIncrements,
      List<Subtraction> subtractions) {
    BigInteger amount = Counters.getAmount(assignment);
    List<Entry> versions =
        concatenate(List.of(assignment), counter.listVersionsAtResets(assignment));
    for (Range range : resetRanges) {
      RunPoint lower =
          versions.stream()
              .map(each -> getIncludedPoint(each, range))
              .reduce(range.lower(), RunPoint::max);
      var rest = new Range(range.total(), lower, range.upper());
      if (!rest.isEmpty()) {
        amount = amount.add(counter.sumForeignIncrements(rest, subtractions));
      }
    }
    List<Entry> floors = new ArrayList<>(Counters.listIncludedFloors(assignment));
    Set<Long> includedIds = Counters.collectIdempotentFloors(List.of(assignment)).keySet();
    for (Map.Entry<Long, Entry> increment : removedIncrements.entrySet()) {
      if (!includedIds.contains(increment.getKey())) {
        amount = amount.add(Counters.getAmount(increment.getValue()));
        floors.add(Counters.createFloor(increment.getValue()));
      }
    }
    floors.sort(Entry::compareKey);
    return Counters.createAssignment(path, amount, floors, assignment.stamp());
  }
}
