package io.curie.crdt;

import com.google.common.collect.Iterables;
import io.curie.crdt.BaseTerms.SingleWrite;
import io.curie.crdt.BaseTerms.Span;
import io.curie.crdt.CounterHistory.Increment;
import io.curie.crdt.CounterHistory.Range;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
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
import java.util.stream.Stream;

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
    if (counter.mixesJobsWithAForm()) {
      isKept = true;
      return;
    }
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
    removeCancelledAssignments();
    List<Entry> target = applyPlan(current);
    boolean isCorrected =
        counter.mayHaveBeenCorrected()
            && !Counters.listValues(target).equals(Counters.listValues(current));
    isKept |= isCorrected;
    if (isCorrected || (!hasJobEntries && isEquivalent(target, current))) {
      removals.clear();
      // A form in another site may have read the job's writes before their removal, and the revert
      // of another job may undo that removal.
      boolean mayHaveBase =
          !isCorrected
              && !counter.isObservedByRevert()
              && (listAssignedAmounts(current).isEmpty()
                  || current.stream()
                      .filter(Counters::isProperAssignment)
                      .anyMatch(counter::isWrittenByAnyJob));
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

  private List<Subtraction> listForeignSubtractions(List<Entry> entries) {
    return Subtraction.listEffective(entries).stream()
        .filter(subtraction -> !counter.isOwnSubtraction(subtraction))
        .toList();
  }

  /** Returns whether {@code subtraction} is the job's, or applies to no run that remains. */
  private boolean isObsolete(Subtraction subtraction) {
    return counter.isOwnSubtraction(subtraction)
        || counter.listCurrentRuns().stream()
            .noneMatch(
                run -> subtraction.appliesTo(run.getRun()) && !removals.contains(run.total()));
  }

  /**
   * Removes each run in which no increment would count, and subtracts the job's from the others.
   */
  private void cancelIncrements(List<Range> resetRanges) {
    Set<Increment> undone = new HashSet<>();
    resetRanges.forEach(range -> undone.addAll(counter.listIncrements(range)));
    Map<Dot, List<Part>> partsByRun = new TreeMap<>();
    Map<Dot, Stamp> formerStamps = new HashMap<>();
    Map<Dot, Long> firstSequences = new HashMap<>();
    for (Range run : counter.listCurrentRuns()) {
      List<Increment> own = counter.listIncrements(run);
      if (own.isEmpty()) {
        // A rejoin can split off the increments that other jobs' reverts have cancelled.
        if (counter
                .streamIncrements()
                .anyMatch(
                    each ->
                        BaseTerms.isSameDot(each.run(), run.getRun())
                            && !each.presentRun().equals(run.getRun()))
            && !run.isEmpty()
            && counter.isCancelled(run, listForeignSubtractions(current))) {
          removals.add(run.total());
          additions.add(Counters.createFloor(run.total()));
        }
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
      if (counter.isCancelled(run, listForeignSubtractions(current))) {
        removals.add(run.total());
        additions.add(Counters.createFloor(run.total()));
      } else {
        partsByRun
            .computeIfAbsent(own.getFirst().run(), _ -> new ArrayList<>())
            .addAll(createParts(own, includedSequences, run.getRun().actor()));
        if (history.isJobEntry(run.total())) {
          formerStamps.put(own.getFirst().run(), counter.findForeignTotal(run.total()).stamp());
        }
        firstSequences.merge(own.getFirst().run(), own.getFirst().sequence(), Math::min);
      }
    }
    removals.addAll(
        Entries.filter(
            current, entry -> Counters.isSubtraction(entry) && isObsolete(Subtraction.of(entry))));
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
    for (Entry base : Entries.filter(current, Counters::hasTerms)) {
      BaseTerms terms = BaseTerms.of(base);
      counter
          .streamIncrements()
          .filter(each -> terms.containsIncrement(each.presentRun(), each.sequence()))
          .filter(_ -> !Counters.isBase(base) || listAssignedAmounts(current).isEmpty())
          .forEach(undone::add);
    }
    isKept |=
        counter
            .streamIncrements()
            .anyMatch(increment -> !increment.isExpired() && !undone.contains(increment));
  }

  /** No part spans one of {@code includedSequences}, up to which an assignment includes the run. */
  private static List<Part> createParts(
      List<Increment> own, List<Long> includedSequences, int actor) {
    List<Part> parts = new ArrayList<>();
    int groupSize = Math.ceilDiv(own.size(), MAX_PART_COUNT);
    BigInteger amount = BigInteger.ZERO;
    long distance = 0;
    for (int index = 0; index < own.size(); index++) {
      long sequence = own.get(index).sequence();
      long next = index + 1 < own.size() ? own.get(index + 1).sequence() : Long.MAX_VALUE;
      amount = amount.subtract(own.get(index).amount());
      distance += own.get(index).getDistance();
      if (next == Long.MAX_VALUE
          || (index + 1) % groupSize == 0
          || includedSequences.stream().anyMatch(last -> sequence <= last && last < next)) {
        parts.add(new Part(sequence, distance, amount, actor));
        distance = 0;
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
      if (id != null && !isCancelledByOtherJob(entry)) {
        removedIncrements.putIfAbsent(id, entry);
      }
    }
    remaining.forEach(entry -> removedIncrements.remove(Counters.findIncrementId(entry)));
    List<Subtraction> subtractions = listCancelledIncrements(concatenate(removed, current));

    List<Entry> present = Entries.filter(remaining, Counters::isProperAssignment);
    List<Entry> assignments = new ArrayList<>(present);
    for (Entry entry : Entries.filter(removed, Counters::isAssignment)) {
      if (counter.isRemovedByReset(entry) || !isCancelledByOtherJob(entry)) {
        assignments.add(entry);
      }
    }
    applyCancellations(assignments);
    assignments.subList(present.size(), assignments.size()).removeIf(this::isCancelled);
    List<Stamp> stamps = new ArrayList<>();
    removedIncrements.values().forEach(entry -> stamps.add(entry.stamp()));
    resetRanges.stream()
        .filter(range -> !counter.isCancelled(range, subtractions))
        .forEach(range -> stamps.add(counter.findForeignTotal(range.total()).stamp()));
    if (assignments.isEmpty()) {
      assignments.addAll(
          convertBases(
              counter.listForeignBases(resetRanges),
              resetRanges,
              removedIncrements,
              subtractions,
              stamps));
    }
    List<Entry> ties =
        RevertPlanner.selectTies(present, assignments.subList(present.size(), assignments.size()));
    // Concurrent reverts each restore a copy, and restoring all copies would double them.
    Set<Map.Entry<Long, ByteBuffer>> contents = new HashSet<>();
    Set<Stamp> formerStamps = new HashSet<>();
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
      if (isNew && formerStamps.add(Slot.getSiteStamp(former))) {
        additions.add(restored);
      }
    }
    restoreTimes(stamps);
  }

  private Entry createEmptyAssignment(Stamp stamp) {
    return Counters.createRestored(
        path, BigInteger.ZERO, List.of(), BaseTerms.EMPTY, omitEventTime(stamp));
  }

  /** Returns what the reverts of other jobs have cancelled, as exactly as it is known. */
  private List<Subtraction> listCancelledIncrements(List<Entry> entries) {
    Map<Long, Subtraction> subtractions = new TreeMap<>();
    listForeignSubtractions(entries).forEach(each -> subtractions.put(each.id(), each));
    for (Cancellation cancellation : listForeignCancellations()) {
      for (Subtraction exact : cancellation.toSubtractions()) {
        subtractions.merge(
            exact.id(),
            exact,
            (known, _) -> known.getLastSequence() > exact.getLastSequence() ? known : exact);
      }
    }
    return List.copyOf(subtractions.values());
  }

  private boolean isCancelledByOtherJob(Entry singleWrite) {
    return listForeignCancellations().stream()
        .anyMatch(each -> each.cancelsSingleWrite(singleWrite.getDot()));
  }

  private List<Cancellation> listForeignCancellations() {
    return history.listForeignCancellations(EntryKey.appendKind(path, EntryKey.COUNTER));
  }

  /**
   * Takes the writes of this job and of the reverted ones out of the mutable {@code assignments}.
   */
  private void applyCancellations(List<Entry> assignments) {
    // A rejoin does not rename the runs in the history's entries.
    assignments.replaceAll(
        each -> current.contains(each) ? each : counter.splitRuns.addRenamedTerms(each));
    listForeignCancellations().forEach(cancellation -> cancellation.applyTo(assignments));
    counter.createCancellation(Increment::run, removals).applyTo(assignments);
    counter.createCancellation(Increment::presentRun, removals).applyTo(assignments);
  }

  /** Removes what another job's revert has restored, if none of it counts any more. */
  private void removeCancelledAssignments() {
    List<Entry> assignments = Entries.filter(applyPlan(current), Counters::isProperAssignment);
    boolean areAllCancelled = assignments.stream().allMatch(this::isCancelled);
    // Beside other assignments, one that has always added 0 stands for the number of a form.
    Slot.subtract(assignments, additions).stream()
        .filter(this::isCancelled)
        .filter(each -> areAllCancelled || !BaseTerms.of(each).spans().isEmpty())
        .forEach(removals::add);
    for (Entry absorbed : RestoredAmount.selectAbsorbed(applyPlan(current))) {
      if (!additions.removeIf(added -> added.compareTo(absorbed) == 0)) {
        removals.add(absorbed);
      }
    }
    // What remains of restoreTimes must not keep the counter present.
    List<Entry> totals = Entries.filter(applyPlan(current), Entry::isTotal);
    if (totals.stream().allMatch(this::isRestoredTime)) {
      removals.addAll(totals);
      totals.forEach(total -> additions.add(Counters.createFloor(total)));
    }
  }

  private boolean isRestoredTime(Entry total) {
    return counter.isStartedByRevert(Counters.getRun(total))
        && Counters.getRun(total).equals(total.getDot());
  }

  private boolean isCancelled(Entry assignment) {
    if (!Counters.hasTerms(assignment)
        || Counters.isBase(assignment)
        || Counters.getAmount(assignment).signum() != 0) {
      return false;
    }
    BaseTerms terms = BaseTerms.of(assignment);
    List<Subtraction> subtractions = listCancelledIncrements(current);
    List<Cancellation> cancellations = new ArrayList<>(listForeignCancellations());
    cancellations.add(counter.createCancellation(Increment::run, removals));
    return terms.singleWrites().stream()
            .allMatch(
                write ->
                    cancellations.stream().anyMatch(each -> each.cancelsSingleWrite(write.dot())))
        && SplitRuns.removeRenamedSpans(terms.spans()).stream()
            .allMatch(span -> counter.isCancelled(Range.of(path, span), subtractions));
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
          Entries.filter(RestoredAmount.omitCancelledTimes(applyPlan(current)), Entry::isTotal)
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
   * Returns, for each of the mutable list of {@code bases}, an assignment of what it adds to the
   * remaining and the restored increments, which have {@code stamps}. Returns none if the record's
   * own bases suffice, and at least one if there are such increments.
   */
  private List<Entry> convertBases(
      List<Entry> bases,
      List<Range> resetRanges,
      Map<Long, Entry> removedIncrements,
      List<Subtraction> subtractions,
      List<Stamp> stamps) {
    if (bases.isEmpty() && !stamps.isEmpty()) {
      return List.of(createEmptyAssignment(combineStamps(stamps)));
    }
    List<Entry> totals = Counters.selectIncrements(current);
    Set<Long> countedIds = new HashSet<>(removedIncrements.keySet());
    countedIds.addAll(Counters.collectIdempotentFloors(applyPlan(totals)).keySet());
    List<Entry> assignments = new ArrayList<>();
    applyCancellations(bases);
    // The assignment stands only for the increments that neither remain nor are restored.
    List<Span> countedSpans =
        Stream.concat(counter.listCurrentRuns().stream(), resetRanges.stream())
            .map(Range::toSpan)
            .toList();
    for (Entry former : bases) {
      Entry renamed = current.contains(former) ? former : counter.addRenamedFloors(former);
      List<Entry> entries = applyPlan(concatenate(totals, List.of(renamed)));
      Entry base = entries.getLast();
      BaseTerms terms = BaseTerms.of(base);
      BigInteger amount =
          Counters.getValue(entries).subtract(Counters.getValue(Counters.removeBases(entries)));
      List<Entry> floors = new ArrayList<>();
      for (Range range : resetRanges) {
        for (Range common : intersect(range, terms)) {
          amount = amount.subtract(counter.sumForeignIncrements(common, subtractions));
        }
      }
      List<Dot> countedWrites = new ArrayList<>();
      for (Entry floor : Counters.collectIdempotentFloors(List.of(base)).values()) {
        Long id = Counters.findIncrementId(floor);
        if (!countedIds.contains(id)) {
          floors.add(floor);
          continue;
        }
        countedWrites.add(Counters.getRun(floor));
        if (removedIncrements.containsKey(id)
            && terms.containsSingleWrite(Counters.getRun(floor))) {
          amount = amount.subtract(Counters.getAmount(floor));
        }
      }
      floors.sort(Entry::compareKey);
      var rest =
          new BaseTerms(
              terms.spans().stream()
                  .flatMap(span -> counter.splitRuns.subtractSpans(span, countedSpans).stream())
                  .toList(),
              terms.singleWrites().stream()
                  .filter(
                      write ->
                          countedWrites.stream()
                              .noneMatch(dot -> BaseTerms.isSameDot(dot, write.dot())))
                  .toList(),
              terms.cancelledSequences(),
              terms.jobId(),
              null);
      assignments.add(
          Counters.createRestored(path, amount, floors, rest, omitEventTime(base.stamp())));
    }
    List<Entry> converted = concatenate(applyPlan(totals), assignments.stream().sorted().toList());
    return !stamps.isEmpty()
            || (!assignments.isEmpty()
                && !Counters.listValues(converted).equals(Counters.listValues(applyPlan(current))))
        ? assignments
        : List.of();
  }

  private List<Range> intersect(Range range, BaseTerms terms) {
    return counter.splitRuns.convertSpans(terms.spans(), range.getRun()).stream()
        .map(
            span ->
                new Range(
                    range.total(),
                    range.lower().max(span.lower()),
                    range.upper().min(span.upper())))
        .filter(common -> !common.isEmpty())
        .toList();
  }

  static List<Entry> concatenate(List<Entry> first, List<Entry> second) {
    List<Entry> entries = new ArrayList<>();
    Iterables.concat(first, second).forEach(entries::add);
    return entries;
  }

  /**
   * The revert of an assignment's job can still cancel its number, unless a reset had removed it,
   * or it includes increments.
   */
  private BaseTerms getTerms(Entry assignment) {
    if (Counters.hasTerms(assignment)) {
      return BaseTerms.of(assignment);
    }
    SingleWrite number =
        !counter.isRemovedByReset(assignment) && Counters.listIncludedFloors(assignment).isEmpty()
            ? new SingleWrite(assignment.getDot(), Counters.getAmount(assignment))
            : new SingleWrite(RevertPlan.UNTIMED_STAMP.dot(), Counters.getAmount(assignment));
    return new BaseTerms(List.of(), List.of(number), Map.of());
  }

  /** Returns {@code assignment} plus the removed foreign increments that it does not include. */
  private Entry addRemoved(
      Entry assignment,
      List<Range> resetRanges,
      Map<Long, Entry> removedIncrements,
      List<Subtraction> subtractions) {
    BigInteger amount = Counters.getAmount(assignment);
    BaseTerms terms = getTerms(assignment);
    List<Span> spans = new ArrayList<>();
    List<RestoredAmount> restoredAmounts = new ArrayList<>(terms.restoredAmounts());
    List<Entry> versions =
        concatenate(List.of(assignment), counter.listVersionsAtResets(assignment));
    for (Range range : resetRanges) {
      RunPoint lower =
          versions.stream()
              .map(each -> getIncludedPoint(each, range))
              .reduce(range.lower(), RunPoint::max);
      if (lower.sequence() < range.upper().sequence()) {
        for (Span span :
            counter.splitRuns.subtractSpans(
                new Span(range.getRun(), lower, range.upper()), terms.spans())) {
          if (!counter.isCancelled(Range.of(path, span), subtractions)) {
            spans.add(span);
            restoredAmounts.addAll(
                RestoredAmount.divideSpan(span, range.total(), counter, subtractions));
          }
        }
      }
    }
    Map<Long, Long> cancelledSequences = new TreeMap<>(terms.cancelledSequences());
    for (Span span : spans) {
      Range range = Range.of(path, span);
      amount = amount.add(counter.sumForeignIncrements(range, subtractions));
      subtractions.stream()
          .filter(each -> each.appliesTo(span.run()))
          .forEach(each -> cancelledSequences.merge(each.id(), each.getLastSequence(), Math::max));
      // An earlier revert of this job may have cancelled an increment that a discard has chosen.
      Stream.concat(
              Stream.of(span.run()), counter.listIncrements(range).stream().map(Increment::run))
          .distinct()
          .map(run -> Subtraction.computeId(job, run))
          .forEach(id -> cancelledSequences.merge(id, span.upper().sequence(), Math::max));
    }
    List<Entry> floors = new ArrayList<>(Counters.listIncludedFloors(assignment));
    List<SingleWrite> singleWrites = new ArrayList<>(terms.singleWrites());
    Set<Long> includedIds = Counters.collectIdempotentFloors(List.of(assignment)).keySet();
    removedIncrements.forEach(
        (id, increment) -> {
          if (!includedIds.contains(id)) {
            Step author = history.findAuthor(increment);
            boolean isChosen = author != null && author.role == Role.JOB;
            Dot dot = isChosen ? RevertPlan.UNTIMED_STAMP.dot() : increment.getDot();
            singleWrites.add(new SingleWrite(dot, Counters.getAmount(increment)));
            floors.add(Counters.createFloor(increment));
          }
        });
    if (spans.isEmpty() && singleWrites.equals(terms.singleWrites())) {
      return assignment;
    }
    for (SingleWrite write :
        singleWrites.subList(terms.singleWrites().size(), singleWrites.size())) {
      amount = amount.add(write.amount());
    }
    floors.sort(Entry::compareKey);
    List<Span> allSpans = counter.splitRuns.addRenamedSpans(spans);
    allSpans.addAll(terms.spans());
    var sum =
        new BaseTerms(
            BaseTerms.mergeSpans(allSpans),
            singleWrites,
            cancelledSequences,
            terms.jobId(),
            /* fallback= */ null,
            RestoredAmount.applyBases(
                restoredAmounts, assignment, terms, counter.listForeignBases(resetRanges)));
    return Counters.createRestored(path, amount, floors, sum, assignment.stamp());
  }
}
