package io.curie.crdt;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
import io.curie.crdt.Slot.EntryName;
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
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Computes one counter as it would be without a job, and its difference from the record. A reset is
 * an assignment, removal or discard. Two sites that both apply the difference agree on the value.
 */
final class CounterRevert {
  /**
   * Bounds the size of a {@link Subtraction}. A concurrent reset that has observed only some of a
   * part's increments gives a wrong value until the revert is repeated.
   */
  private static final int MAX_PART_COUNT = 16;

  /** The sum of a run's increments up to {@code sequence}. */
  private record Point(long sequence, BigInteger amount) {
    static final Point START = new Point(0, BigInteger.ZERO);

    static Point of(Entry entry) {
      return new Point(Counters.getLastSequence(entry), Counters.getAmount(entry));
    }

    Point max(Point other) {
      return sequence >= other.sequence ? this : other;
    }

    Point min(Point other) {
      return sequence <= other.sequence ? this : other;
    }
  }

  /** The increments of the run of {@code total} after {@code lower} and up to {@code upper}. */
  private record Range(Entry total, Point lower, Point upper) {
    Dot getRun() {
      return Counters.getRun(total);
    }

    boolean isEmpty() {
      return upper.sequence <= lower.sequence;
    }

    BigInteger getAmount() {
      return upper.amount.subtract(lower.amount);
    }
  }

  /** One of the job's increments. It follows {@code previousSequence} in {@code run}. */
  private record Increment(Dot run, long previousSequence, long sequence, BigInteger amount) {
    /** The {@code previousSequence} of increments that only an earlier subtraction shows. */
    static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    boolean isExpired() {
      return previousSequence == UNKNOWN_SEQUENCE;
    }
  }

  private final JobHistory history;
  private final String job;
  private final byte[] path;
  private final List<Entry> current;
  private final Map<Dot, Range> currentRuns;
  private final List<Change> changes;

  /** By run and sequence. A rejoin gives a run a second name, under which they are listed too. */
  private final Map<Dot, NavigableMap<Long, Increment>> increments = new HashMap<>();

  /** By run, the sequences of the job's increments that a foreign discard has chosen. */
  private final Map<Dot, NavigableSet<Long>> chosenSequences = new HashMap<>();

  /** The ids of the idempotent increments with which format version 4 cancelled the job's. */
  private final Set<Long> version4Ids = new HashSet<>();

  /** The job's assignments and idempotent increments, also those that were removed since. */
  private final List<Entry> singleWrites = new ArrayList<>();

  private final Set<Step> unblockedReverts = new HashSet<>();
  private final List<Slot> unblockedResets = new ArrayList<>();

  private final List<Entry> removals = new ArrayList<>();
  private final List<Entry> additions = new ArrayList<>();
  private boolean isKept;

  /** Plans the slot of {@code changes}, whose entries in the record are {@code stored}. */
  CounterRevert(JobHistory history, String job, List<Change> changes, List<Entry> stored) {
    this.history = history;
    this.job = job;
    this.changes = changes;
    path = changes.getFirst().slot().getPath();
    changes.forEach(this::addChange);
    unblockedResets.forEach(reset -> addExpiredIncrements(reset.before()));
    addExpiredIncrements(stored);
    List<Entry> jobBases = Entries.filter(stored, entry -> isBaseOfJobWrites(entry, stored));
    current = Counters.removeRedundantBases(Slot.subtract(stored, jobBases));
    currentRuns = listRuns(current);
    removals.addAll(Entries.filter(current, this::isSingleWriteOfJob));
    boolean hasJobEntries = !removals.isEmpty();
    List<Range> resetRanges = listResetRanges();
    cancelIncrements(resetRanges);
    if (!unblockedResets.isEmpty()) {
      restoreAssignments(resetRanges);
    }
    List<Entry> target = Slot.subtract(current, removals);
    target =
        Entries.removeOrphanFloors(Entries.merge(target, additions.stream().sorted().toList()));
    if (!hasJobEntries && isEquivalent(target, current)) {
      removals.clear();
      additions.clear();
    }
    if (!removals.isEmpty() || !additions.isEmpty() || !jobBases.isEmpty()) {
      // A base would keep the job's part in the counter.
      removals.addAll(Slot.subtract(stored, current));
    }
  }

  List<Entry> listRemovals() {
    return removals;
  }

  /** Returns floors, subtractions, and assignments with their former stamps. */
  List<Entry> listAdditions() {
    return additions;
  }

  /** Returns whether a foreign write keeps a part of the job from being undone. */
  boolean isKept() {
    return isKept;
  }

  /** A conditional floor, which {@code current} has applied, would apply to the target too. */
  private static boolean isEquivalent(List<Entry> target, List<Entry> current) {
    return Counters.listValues(target).equals(Counters.listValues(current))
        || (listAssignedAmounts(target).equals(listAssignedAmounts(current))
            && Counters.listValues(Counters.selectIncrements(target))
                .equals(Counters.listValues(Counters.selectIncrements(current)))
            && Subtraction.listEffective(target).equals(Subtraction.listEffective(current)));
  }

  private static Set<BigInteger> listAssignedAmounts(List<Entry> entries) {
    return entries.stream()
        .filter(Counters::isAssignment)
        .map(Counters::getAmount)
        .collect(Collectors.toSet());
  }

  /** Returns the remaining increments of each run among a counter's sorted {@code entries}. */
  private static Map<Dot, Range> listRuns(List<Entry> entries) {
    Map<Dot, Range> runs = new LinkedHashMap<>();
    for (Entry entry : Entries.filter(entries, Counters::isContinuable)) {
      if (entry.isTotal()) {
        runs.put(Counters.getRun(entry), new Range(entry, Point.START, Point.of(entry)));
      } else {
        runs.computeIfPresent(
            Counters.getRun(entry), (_, run) -> new Range(run.total, Point.of(entry), run.upper));
      }
    }
    return runs;
  }

  private void addChange(Change change) {
    Step step = change.step();
    Slot slot = change.slot();
    if (step.role == Role.REVERT && !history.isBlocked(change)) {
      unblockedReverts.add(step);
    }
    if (step.role != Role.JOB) {
      return;
    }
    if (!slot.isIncrement()) {
      if (history.isBlocked(change)) {
        isKept = true;
      } else {
        unblockedResets.add(slot);
      }
    }
    for (Entry total : Entries.filter(slot.listAdded(), Entry::isTotal)) {
      Long id = Counters.findIncrementId(total);
      String name = id == null ? step.write.getId() : id.toString();
      version4Ids.add(Hashing.sha256().hashUnencodedChars(name).asLong() >>> 1);
      if (Counters.isContinuable(total)) {
        addIncrement(step, slot, total);
      } else if (!Counters.isBase(total)) {
        singleWrites.add(total);
      }
    }
  }

  private void addIncrement(Step step, Slot slot, Entry total) {
    Dot run = Counters.getRun(total);
    if (!history.isJobEntry(total)) {
      isKept = true;
      chosenSequences.computeIfAbsent(run, _ -> new TreeSet<>()).add(total.getDot().sequence());
      return;
    }
    Range former = listRuns(slot.before()).get(run);
    Point previous = former == null ? Point.START : former.upper;
    var increment =
        new Increment(
            run,
            previous.sequence,
            total.getDot().sequence(),
            Counters.getAmount(total).subtract(previous.amount));
    putIncrement(increment, new Dot(step.presentActor, run.sequence()));
  }

  private void putIncrement(Increment increment, Dot presentRun) {
    for (Dot name : List.of(increment.run, presentRun)) {
      increments.computeIfAbsent(name, _ -> new TreeMap<>()).put(increment.sequence, increment);
    }
  }

  /**
   * Adds what the job's subtractions among {@code entries} cancel beyond the increments of the
   * history. Those increments have no history entry any more, and must stay cancelled.
   */
  private void addExpiredIncrements(List<Entry> entries) {
    for (Subtraction subtraction : Subtraction.listEffective(entries)) {
      if (!isOwnSubtraction(subtraction)) {
        continue;
      }
      List<Range> runs =
          listRuns(entries).values().stream()
              .filter(run -> subtraction.appliesTo(run.getRun()))
              .sorted(Comparator.comparingLong(run -> run.upper.sequence))
              .toList();
      List<Part> parts = subtraction.parts();
      for (int index = 0; index < parts.size(); index++) {
        Part part = parts.get(index);
        long previousSequence = index == 0 ? 0 : parts.get(index - 1).sequence();
        runs.stream()
            .filter(run -> part.sequence() <= run.upper.sequence)
            .findFirst()
            .filter(run -> run.lower.sequence < part.sequence())
            .ifPresent(run -> addExpiredPart(subtraction.run(), run, previousSequence, part));
      }
    }
  }

  private void addExpiredPart(Dot run, Range range, long previousSequence, Part part) {
    long sequence = part.sequence();
    NavigableSet<Long> chosen = chosenSequences.get(run);
    if (chosen != null && !chosen.subSet(previousSequence, false, sequence, true).isEmpty()) {
      return;
    }
    NavigableMap<Long, Increment> known =
        increments
            .getOrDefault(run, Collections.emptyNavigableMap())
            .subMap(previousSequence, false, sequence, true);
    Increment last = known.get(sequence);
    BigInteger remainder = part.amount().negate();
    BigInteger expiredAmount = remainder;
    // The part starts at the floor that the run had at its revert, which can have risen since.
    for (Increment increment : known.sequencedValues().reversed()) {
      remainder = remainder.subtract(increment.amount);
      if (last != null && remainder.signum() == 0) {
        return;
      }
      if (increment.sequence > range.lower.sequence) {
        expiredAmount = remainder;
      }
    }
    putIncrement(
        last == null
            ? new Increment(run, Increment.UNKNOWN_SEQUENCE, sequence, expiredAmount)
            : new Increment(run, last.previousSequence, sequence, last.amount.add(expiredAmount)),
        range.getRun());
  }

  /**
   * Returns whether {@code entry} is a base that adds exactly the job's writes that it includes, as
   * that of a form does which was concurrent with a revert.
   */
  private boolean isBaseOfJobWrites(Entry entry, List<Entry> stored) {
    if (!Counters.isBase(entry)) {
      return false;
    }
    BigInteger rest =
        Counters.getValue(
                Entries.filter(stored, each -> !Counters.isBase(each) || each.hasSameId(entry)))
            .subtract(Counters.getValue(Counters.removeBases(stored)));
    if (rest.signum() == 0) {
      return false;
    }
    for (Entry floor : Counters.listIncludedFloors(entry)) {
      rest = rest.subtract(sumIncludedIncrements(floor));
    }
    return rest.signum() == 0
        || Entries.filter(singleWrites, Counters::isAssignment).stream()
            .map(Counters::getAmount)
            .anyMatch(rest::equals);
  }

  /** Returns the sum of the job's increments up to {@code floor} in its run. */
  private BigInteger sumIncludedIncrements(Entry floor) {
    Long id = Counters.findIncrementId(floor);
    if (id != null) {
      return singleWrites.stream().map(Counters::findIncrementId).anyMatch(id::equals)
          ? Counters.getAmount(floor)
          : BigInteger.ZERO;
    }
    return listIncrements(new Range(floor, Point.START, Point.of(floor))).stream()
        .map(Increment::amount)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private boolean isSingleWriteOfJob(Entry entry) {
    return entry.isTotal()
        && !Counters.isContinuable(entry)
        && (history.isJobEntry(entry) || version4Ids.contains(Counters.findIncrementId(entry)));
  }

  private boolean isOwnSubtraction(Subtraction subtraction) {
    return subtraction.id() == Subtraction.computeId(job, subtraction.run());
  }

  private List<Increment> listIncrements(Range range) {
    NavigableMap<Long, Increment> run = increments.get(range.getRun());
    return run == null || range.isEmpty()
        ? List.of()
        : List.copyOf(run.subMap(range.lower.sequence, false, range.upper.sequence, true).values());
  }

  /** Returns whether all increments of {@code range}, which is not empty, are the job's. */
  private boolean isOnlyJob(Range range) {
    List<Increment> own = listIncrements(range);
    BigInteger sum = BigInteger.ZERO;
    long sequence = range.lower.sequence;
    for (Increment increment : own) {
      // The run that a fork has split off starts after an increment of another run.
      boolean startsRun = sequence == 0 && !increment.run.equals(range.getRun());
      if (increment.previousSequence > sequence && !startsRun) {
        return false;
      }
      sequence = increment.sequence;
      sum = sum.add(increment.amount);
    }
    return sequence == range.upper.sequence && sum.equals(range.getAmount());
  }

  /** Removes each run that has only the job's increments, and subtracts them from the others. */
  private void cancelIncrements(List<Range> resetRanges) {
    Set<Increment> undone = new HashSet<>();
    resetRanges.forEach(range -> undone.addAll(listIncrements(range)));
    Map<Dot, List<Part>> partsByRun = new TreeMap<>();
    for (Range run : currentRuns.values()) {
      List<Increment> own = listIncrements(run);
      if (own.isEmpty()) {
        continue;
      }
      List<Long> includedSequences =
          Entries.filter(
                  current, entry -> Counters.isAssignment(entry) && !history.isJobEntry(entry))
              .stream()
              .map(assignment -> getIncludedPoint(assignment, run).sequence)
              .toList();
      own.stream()
          .filter(each -> includedSequences.stream().allMatch(last -> last < each.sequence))
          .forEach(undone::add);
      if (isOnlyJob(run)) {
        removals.add(run.total);
        additions.add(Counters.createFloor(run.total));
      } else {
        partsByRun
            .computeIfAbsent(own.getFirst().run, _ -> new ArrayList<>())
            .addAll(createParts(own, includedSequences));
      }
    }
    removals.addAll(
        Entries.filter(
            current,
            entry -> Counters.isSubtraction(entry) && isOwnSubtraction(Subtraction.of(entry))));
    partsByRun.forEach(
        (run, parts) -> {
          parts.sort(Comparator.comparingLong(Part::sequence));
          var subtraction = new Subtraction(Subtraction.computeId(job, run), run, parts);
          additions.add(subtraction.toEntry(path, RevertPlan.UNTIMED_STAMP));
        });
    addRevertedIncrements(undone);
    isKept |=
        increments.values().stream()
            .flatMap(run -> run.values().stream())
            .anyMatch(increment -> !increment.isExpired() && !undone.contains(increment));
  }

  private void addRevertedIncrements(Set<Increment> undone) {
    for (Change change : changes) {
      if (change.step().role == Role.REVERT) {
        listRemovedRanges(change.slot()).forEach(range -> undone.addAll(listIncrements(range)));
      }
    }
  }

  /** No part spans one of {@code includedSequences}, up to which an assignment includes the run. */
  private static List<Part> createParts(List<Increment> own, List<Long> includedSequences) {
    List<Part> parts = new ArrayList<>();
    int groupSize = Math.ceilDiv(own.size(), MAX_PART_COUNT);
    BigInteger amount = BigInteger.ZERO;
    for (int index = 0; index < own.size(); index++) {
      long sequence = own.get(index).sequence;
      long next = index + 1 < own.size() ? own.get(index + 1).sequence : Long.MAX_VALUE;
      amount = amount.subtract(own.get(index).amount);
      if (next == Long.MAX_VALUE
          || (index + 1) % groupSize == 0
          || includedSequences.stream().anyMatch(last -> sequence <= last && last < next)) {
        parts.add(new Part(sequence, amount));
        amount = BigInteger.ZERO;
      }
    }
    return parts;
  }

  private static Point getIncludedPoint(Entry assignment, Range range) {
    return Counters.listIncludedFloors(assignment).stream()
        .filter(floor -> Counters.isSameRun(floor, range.total))
        .map(Point::of)
        .reduce(Point.START, Point::max);
  }

  private static List<Range> listRemovedRanges(Slot slot) {
    Map<Dot, Range> remaining = listRuns(slot.after());
    return listRuns(slot.before()).values().stream()
        .map(
            run -> {
              Range rest = remaining.get(run.getRun());
              return new Range(run.total, run.lower, rest == null ? run.upper : rest.lower);
            })
        .filter(range -> !range.isEmpty())
        .toList();
  }

  /** Returns the disjoint ranges that the unblocked resets have removed, and no foreign write. */
  private List<Range> listResetRanges() {
    Map<Dot, Point> lowerBounds = new HashMap<>();
    for (Change change : unblockedResets.isEmpty() ? List.<Change>of() : changes) {
      if (change.step().role == Role.FOREIGN) {
        listRemovedRanges(change.slot())
            .forEach(range -> lowerBounds.merge(range.getRun(), range.upper, Point::max));
      }
    }
    List<Range> ranges = new ArrayList<>();
    unblockedResets.forEach(reset -> ranges.addAll(listRemovedRanges(reset)));
    ranges.sort(Comparator.comparingLong(range -> range.lower.sequence));
    List<Range> disjoint = new ArrayList<>();
    for (Range range : ranges) {
      // An opposite discard in another site brings the increments back.
      Range present = currentRuns.get(range.getRun());
      var rest =
          new Range(
              range.total,
              range.lower.max(lowerBounds.getOrDefault(range.getRun(), Point.START)),
              present == null ? range.upper : range.upper.min(present.lower));
      if (!rest.isEmpty()) {
        disjoint.add(rest);
        lowerBounds.put(range.getRun(), rest.upper);
      }
    }
    return disjoint;
  }

  /** Gives each foreign assignment, or else a new one, the increments that the resets removed. */
  private void restoreAssignments(List<Range> resetRanges) {
    removals.addAll(Entries.filter(current, this::isRestoredAssignment));
    List<Entry> remaining = Slot.subtract(current, removals);
    List<Entry> removed = listRemovedSingleWrites();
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
            .filter(subtraction -> !isOwnSubtraction(subtraction))
            .toList();

    List<Entry> present = Entries.filter(remaining, Counters::isAssignment);
    List<Entry> assignments = concatenate(present, Entries.filter(removed, Counters::isAssignment));
    if (assignments.isEmpty()) {
      List<Entry> totals = new ArrayList<>(removedIncrements.values());
      resetRanges.stream()
          .filter(range -> !isOnlyJob(range))
          .forEach(each -> totals.add(each.total));
      long orderBit =
          totals.stream().anyMatch(total -> total.stamp().ordersTypes())
              ? Stamp.ORDERS_TYPES_BIT
              : 0;
      totals.stream()
          .map(Entry::stamp)
          .max(Comparator.naturalOrder())
          .map(stamp -> new Stamp(stamp.dot(), stamp.timestampMillis() | orderBit))
          .map(stamp -> Counters.createAssignment(path, BigInteger.ZERO, List.of(), stamp))
          .ifPresent(assignments::add);
    }
    // Concurrent reverts each restore a copy, and restoring all copies would double them.
    Set<Map.Entry<Long, ByteBuffer>> contents = new HashSet<>();
    for (int index = 0; index < assignments.size(); index++) {
      Entry former = assignments.get(index);
      Entry restored = addRemoved(former, resetRanges, removedIncrements, subtractions);
      var value = ByteBuffer.wrap(restored.readValue().readRaw(restored.valueLength()));
      boolean isNew = contents.add(Map.entry(former.stamp().timestampMillis(), value));
      if (index < present.size()) {
        if (restored.hasSameValue(former)) {
          continue;
        }
        removals.add(former);
      }
      if (isNew) {
        additions.add(restored);
      }
    }
  }

  private static List<Entry> concatenate(List<Entry> first, List<Entry> second) {
    List<Entry> entries = new ArrayList<>();
    Iterables.concat(first, second).forEach(entries::add);
    return entries;
  }

  /** The assignment of a blocked revert is a value like any other, which a user may have chosen. */
  private boolean isRestoredAssignment(Entry entry) {
    return Counters.isAssignment(entry) && unblockedReverts.contains(history.findAuthor(entry));
  }

  /** Returns the foreign assignments, idempotent increments and subtractions to restore. */
  private List<Entry> listRemovedSingleWrites() {
    Set<EntryName> names = current.stream().map(EntryName::of).collect(Collectors.toSet());
    List<Slot> slots = new ArrayList<>(unblockedResets);
    for (Change change : changes) {
      if (change.step().role == Role.FOREIGN) {
        change.slot().listRemoved().forEach(entry -> names.add(EntryName.of(entry)));
      } else if (unblockedReverts.contains(change.step())) {
        slots.add(change.slot());
      }
    }
    List<Entry> removed = new ArrayList<>();
    for (Slot slot : slots) {
      for (Entry entry : slot.listRemoved()) {
        if (entry.isTotal()
            && !Counters.isContinuable(entry)
            && !isSingleWriteOfJob(entry)
            && !isRestoredAssignment(entry)
            && !isBaseOfJobWrites(entry, slot.before())
            && names.add(EntryName.of(entry))) {
          removed.add(entry);
        }
      }
    }
    return removed;
  }

  /** Returns {@code assignment} plus the removed foreign increments that it does not include. */
  private Entry addRemoved(
      Entry assignment,
      List<Range> resetRanges,
      Map<Long, Entry> removedIncrements,
      List<Subtraction> subtractions) {
    BigInteger amount = Counters.getAmount(assignment);
    for (Range range : resetRanges) {
      Point lower = range.lower.max(getIncludedPoint(assignment, range));
      var rest = new Range(range.total, lower, range.upper);
      if (!rest.isEmpty()) {
        amount = amount.add(sumForeignIncrements(rest, subtractions));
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

  private BigInteger sumForeignIncrements(Range range, List<Subtraction> subtractions) {
    BigInteger sum = range.getAmount();
    for (Increment increment : listIncrements(range)) {
      sum = sum.subtract(increment.amount);
    }
    for (Subtraction subtraction : subtractions) {
      for (Part part :
          subtraction.appliesTo(range.getRun()) ? subtraction.parts() : List.<Part>of()) {
        if (range.lower.sequence < part.sequence() && part.sequence() <= range.upper.sequence) {
          sum = sum.add(part.amount());
        }
      }
    }
    return sum;
  }
}
