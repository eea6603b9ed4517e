package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.crdt.BaseTerms.Span;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
import io.curie.crdt.Slot.EntryName;
import io.curie.crdt.Subtraction.Part;
import io.curie.protocol.HistoryEntry.Operation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a job and the other writers did to one counter, as {@link CounterRevert} needs it. A reset
 * is an assignment, removal or discard.
 */
final class CounterHistory {
  /** The increments of the run of {@code total} after {@code lower} and up to {@code upper}. */
  record Range(Entry total, RunPoint lower, RunPoint upper) {
    static Range of(byte[] path, Span span) {
      byte[] key = Counters.createTotalKey(path, span.run());
      byte[] amount = span.upper().amount().toByteArray();
      return new Range(Entry.of(key, amount, RevertPlan.UNTIMED_STAMP), span.lower(), span.upper());
    }

    Dot getRun() {
      return Counters.getRun(total);
    }

    boolean isEmpty() {
      return upper.sequence() <= lower.sequence();
    }

    Stream<Range> subtract(Range other) {
      return getRun().equals(other.getRun())
          ? Stream.of(
                  new Range(total, lower, upper.min(other.lower)),
                  new Range(total, lower.max(other.upper), upper))
              .filter(rest -> !rest.isEmpty())
          : Stream.of(this);
    }

    Span toSpan() {
      return new Span(getRun(), lower, upper);
    }

    BigInteger getAmount() {
      return upper.amount().subtract(lower.amount());
    }
  }

  /**
   * One of the job's increments. It follows {@code previousSequence} in {@code run}, which a rejoin
   * may have renamed to {@code presentRun}.
   */
  record Increment(
      Dot run, Dot presentRun, long previousSequence, long sequence, BigInteger amount) {
    /** The {@code previousSequence} of increments that only an earlier subtraction shows. */
    static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    boolean isExpired() {
      return previousSequence == UNKNOWN_SEQUENCE;
    }

    /** See {@link Part#distance}. */
    long getDistance() {
      return isExpired() ? 0 : sequence - previousSequence;
    }
  }

  private final JobHistory history;
  private final String job;
  private final List<Entry> current;
  private final Map<Dot, Range> currentRuns;
  private final List<Change> changes;
  final SplitRuns splitRuns;

  /** By run and sequence. A rejoin gives a run a second name, under which they are listed too. */
  private final Map<Dot, NavigableMap<Long, Increment>> increments = new HashMap<>();

  /** By run, the sequences of the job's increments that a foreign discard has chosen. */
  private final Map<Dot, NavigableSet<Long>> chosenSequences = new HashMap<>();

  /** The ids of the idempotent increments with which format version 4 cancelled the job's. */
  private final Set<Long> version4Ids = new HashSet<>();

  /** The job's assignments and idempotent increments, also those that were removed since. */
  private final List<Entry> singleWrites = new ArrayList<>();

  /** For each total that the job has written, the one that it has replaced. */
  private final Map<EntryName, Entry> previousTotals = new HashMap<>();

  /** The totals that a rejoin has renamed, with their former names and amounts. */
  private final Map<EntryName, Entry> formerTotals = new HashMap<>();

  private final Set<Step> unblockedReverts = new HashSet<>();

  /** The dots of the assignments of the {@link #unblockedReverts}. */
  private final List<Dot> restoredDots = new ArrayList<>();

  private final List<Slot> unblockedResets = new ArrayList<>();

  /** The runs that start with a revert's increment of 0, which only carries a time. */
  private final Set<Dot> revertRuns = new HashSet<>();

  private boolean isKept;

  /** Reads the slot of {@code changes}, whose entries in the record are {@code current}. */
  CounterHistory(JobHistory history, String job, List<Change> changes, List<Entry> current) {
    this.history = history;
    this.job = job;
    this.changes = changes;
    this.current = current;
    splitRuns = new SplitRuns(history, changes, current);
    currentRuns = listRuns(current);
    changes.forEach(this::addChange);
    unblockedResets.forEach(reset -> addExpiredIncrements(reset.before()));
    addExpiredIncrements(current);
  }

  /** Returns whether a foreign write blocks a reset of the job, or has chosen its increment. */
  boolean isKept() {
    return isKept;
  }

  /**
   * Returns whether several jobs have written the counter, one of them by a form and one by a
   * reset. The number of that form then depends on the order of their reverts, so none changes the
   * counter.
   */
  boolean mixesJobsWithAForm() {
    Set<Long> jobIds = new HashSet<>();
    List<Entry> entries = new ArrayList<>(current);
    boolean hasReset = false;
    List<Step> jobSteps = history.listSteps(Role.JOB);
    for (Change change : changes) {
      // A rejoin leaves writes in the history that precede all of the job's.
      if (change.step().role == Role.FOREIGN
          && jobSteps.stream().allMatch(step -> step.hasObserved(change.step()))) {
        continue;
      }
      RecordedWrite write = change.step().write;
      entries.addAll(change.slot().before());
      entries.addAll(change.slot().after());
      if (write.author().job() != null) {
        jobIds.add(JobBases.computeJobId(write.author().job()));
        hasReset |=
            write.operation() == Operation.REVERT
                ? change.slot().listAdded().stream().anyMatch(Counters::isProperAssignment)
                : !change.slot().isIncrement();
      }
    }
    List<Long> formJobIds =
        entries.stream()
            .filter(Counters::hasTerms)
            .map(entry -> BaseTerms.of(entry).jobId())
            .filter(id -> id != 0)
            .toList();
    jobIds.addAll(formJobIds);
    return hasReset && !formJobIds.isEmpty() && jobIds.size() > 1;
  }

  boolean hasUnblockedReset() {
    return !unblockedResets.isEmpty();
  }

  /** A reset ends the effect of a conditional floor, which only its entry's assignments show. */
  List<Entry> listVersionsAtResets(Entry assignment) {
    EntryName name = EntryName.of(assignment);
    return unblockedResets.stream()
        .flatMap(reset -> reset.before().stream())
        .filter(entry -> Counters.isProperAssignment(entry) && EntryName.of(entry).equals(name))
        .toList();
  }

  boolean isStartedByRevert(Dot run) {
    return revertRuns.contains(run);
  }

  boolean isRemovedByReset(Entry entry) {
    EntryName name = EntryName.of(entry);
    return unblockedResets.stream()
        .flatMap(reset -> reset.listRemoved().stream())
        .anyMatch(removed -> EntryName.of(removed).equals(name));
  }

  /** Returns whether an earlier revert has read all of the job's writes to the counter. */
  boolean isObservedByRevert() {
    return history.listSteps(Role.REVERT).stream().anyMatch(this::isObservedBy);
  }

  private boolean isObservedBy(Step revert) {
    return changes.stream()
        .allMatch(each -> each.step().role != Role.JOB || revert.hasObserved(each.step()));
  }

  /** Returns whether a job has written {@code entry}, so that a revert may still undo it. */
  boolean isWrittenByAnyJob(Entry entry) {
    Step author = history.findAuthor(entry);
    return author != null && author.write.author().job() != null;
  }

  Collection<Range> listCurrentRuns() {
    return currentRuns.values();
  }

  Stream<Increment> streamIncrements() {
    return increments.values().stream().flatMap(run -> run.values().stream());
  }

  /**
   * Returns whether a user may have entered the right number after a revert of format version 4,
   * whose result could be wrong, or after the job's removal of the counter. That version stores a
   * form like an increment.
   */
  boolean mayHaveBeenCorrected() {
    for (Step revert : history.listSteps(Role.REVERT)) {
      if (revert.existence == null
          && isObservedBy(revert)
          && changes.stream()
              .anyMatch(each -> mayBeForm(each) && each.step().hasObserved(revert))) {
        return true;
      }
    }
    return changes.stream()
        .filter(each -> each.step().existence == null && mayBeForm(each))
        .filter(each -> each.slot().before().stream().noneMatch(Entry::isTotal))
        .anyMatch(each -> followsUnblockedReset(each.step()));
  }

  private boolean followsUnblockedReset(Step step) {
    return changes.stream()
        .anyMatch(each -> unblockedResets.contains(each.slot()) && step.hasObserved(each.step()));
  }

  private static boolean mayBeForm(Change change) {
    return change.step().role == Role.FOREIGN
        && change.slot().isIncrement()
        && (change.step().existence == null
            || change.slot().listAdded().stream().anyMatch(Counters::isBase));
  }

  /** Lists each increment under the name of its run that {@code getRun} returns. */
  Cancellation createCancellation(Function<Increment, Dot> getRun, List<Entry> removals) {
    List<Cancellation.Run> runs = new ArrayList<>();
    increments.forEach(
        (name, run) -> {
          List<Increment> own =
              run.values().stream().filter(each -> getRun.apply(each).equals(name)).toList();
          if (!own.isEmpty()) {
            runs.add(
                new Cancellation.Run(
                    Subtraction.computeId(job, own.getFirst().run),
                    name,
                    own.stream()
                        .map(
                            each ->
                                new Part(each.sequence, each.getDistance(), each.amount.negate()))
                        .toList()));
          }
        });
    List<Dot> dots =
        CounterRevert.concatenate(Entries.filter(singleWrites, history::isJobEntry), removals)
            .stream()
            .filter(
                entry ->
                    Counters.isProperAssignment(entry) || Counters.findIncrementId(entry) != null)
            .map(Entry::getDot)
            .distinct()
            .toList();
    return new Cancellation(runs, dots);
  }

  /** Returns the remaining increments of each run among a counter's sorted {@code entries}. */
  private Map<Dot, Range> listRuns(List<Entry> entries) {
    Map<Dot, Range> runs = new LinkedHashMap<>();
    for (Entry entry : Entries.filter(entries, Counters::isContinuable)) {
      if (entry.isTotal()) {
        Dot run = Counters.getRun(entry);
        runs.put(run, new Range(entry, splitRuns.getStart(run), RunPoint.of(entry)));
      } else {
        runs.computeIfPresent(
            Counters.getRun(entry),
            (_, run) -> new Range(run.total, RunPoint.of(entry), run.upper));
      }
    }
    return runs;
  }

  private void addChange(Change change) {
    Step step = change.step();
    Slot slot = change.slot();
    if (step.presentActor != step.write.actor()) {
      Entries.filter(slot.listAdded(), Entry::isTotal)
          .forEach(total -> formerTotals.put(EntryName.of(total), total));
    }
    if (step.write.operation() == Operation.REVERT) {
      slot.listAdded().stream()
          .filter(entry -> entry.isTotal() && Counters.isContinuable(entry))
          .filter(total -> Counters.getAmount(total).signum() == 0)
          .forEach(total -> revertRuns.add(total.getDot()));
    }
    if (step.role == Role.REVERT && !history.isBlocked(change)) {
      unblockedReverts.add(step);
      Entries.filter(slot.listAdded(), Counters::isAssignment)
          .forEach(entry -> restoredDots.add(entry.getDot()));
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
    RunPoint previous = former == null ? RunPoint.START : former.upper;
    var increment =
        new Increment(
            run,
            new Dot(step.presentActor, run.sequence()),
            previous.sequence(),
            total.getDot().sequence(),
            Counters.getAmount(total).subtract(previous.amount()));
    putIncrement(increment);
    if (former != null) {
      previousTotals.put(EntryName.of(total), former.total);
    }
  }

  private void putIncrement(Increment increment) {
    for (Dot name : List.of(increment.run, increment.presentRun)) {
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
              .sorted(Comparator.comparingLong(run -> run.upper.sequence()))
              .toList();
      List<Part> parts = subtraction.parts();
      for (int index = 0; index < parts.size(); index++) {
        Part part = parts.get(index);
        long previousSequence = index == 0 ? 0 : parts.get(index - 1).sequence();
        runs.stream()
            .filter(run -> subtraction.isPartOfRun(part, run.getRun()))
            .filter(run -> part.sequence() <= run.upper.sequence())
            .findFirst()
            .filter(run -> run.lower.sequence() < part.sequence())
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
      if (increment.sequence > range.lower.sequence()) {
        expiredAmount = remainder;
      }
    }
    putIncrement(
        last == null
            ? new Increment(
                run, range.getRun(), Increment.UNKNOWN_SEQUENCE, sequence, expiredAmount)
            : new Increment(
                run,
                last.presentRun,
                last.previousSequence,
                sequence,
                last.amount.add(expiredAmount)));
  }

  boolean isSingleWriteOfJob(Entry entry) {
    return entry.isTotal()
        && !Counters.isContinuable(entry)
        && (history.isJobEntry(entry) || version4Ids.contains(Counters.findIncrementId(entry)));
  }

  boolean isOwnSubtraction(Subtraction subtraction) {
    return subtraction.id() == Subtraction.computeId(job, subtraction.run());
  }

  List<Increment> listIncrements(Range range) {
    NavigableMap<Long, Increment> run = increments.get(range.getRun());
    return run == null || range.isEmpty()
        ? List.of()
        : List.copyOf(
            run.subMap(range.lower.sequence(), false, range.upper.sequence(), true).values());
  }

  /** Returns whether each increment of {@code range} is the job's, or in {@code subtractions}. */
  boolean isCancelled(Range range, List<Subtraction> subtractions) {
    long distance =
        listIncrements(range).stream().mapToLong(Increment::getDistance).sum()
            + streamParts(range, subtractions).mapToLong(Part::distance).sum();
    if (range.lower.sequence() == 0 && isStartedByRevert(range.getRun())) {
      distance += range.getRun().sequence();
    }
    return isOnlyJob(range)
        || (distance == range.upper.sequence() - range.lower.sequence()
            && sumForeignIncrements(range, subtractions).signum() == 0);
  }

  /** Returns whether all increments of {@code range}, which is not empty, are the job's. */
  private boolean isOnlyJob(Range range) {
    List<Increment> own = listIncrements(range);
    BigInteger sum = BigInteger.ZERO;
    long sequence = range.lower.sequence();
    for (Increment increment : own) {
      // The run that a fork has split off starts after an increment of another run.
      boolean startsRun =
          sequence == splitRuns.getStart(range.getRun()).sequence()
              && !increment.run.equals(range.getRun());
      if (increment.previousSequence > sequence && !startsRun) {
        return false;
      }
      sequence = increment.sequence;
      sum = sum.add(increment.amount);
    }
    return sequence == range.upper.sequence() && sum.equals(range.getAmount());
  }

  void addRevertedIncrements(Set<Increment> undone) {
    for (Change change : changes) {
      // Another job's revert removes a run only if this job's increments in it are cancelled.
      if (change.step().write.operation() == Operation.REVERT) {
        listRemovedRanges(change.slot()).forEach(range -> undone.addAll(listIncrements(range)));
      }
    }
  }

  private List<Range> listRemovedRanges(Slot slot) {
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
  List<Range> listResetRanges() {
    Map<Dot, RunPoint> lowerBounds = new HashMap<>();
    List<Range> ranges = new ArrayList<>();
    unblockedResets.forEach(reset -> ranges.addAll(listRemovedRanges(reset)));
    for (Change change : unblockedResets.isEmpty() ? List.<Change>of() : changes) {
      if (change.step().role != Role.FOREIGN) {
        continue;
      }
      for (Range removed : listRemovedRanges(change.slot())) {
        if (change.step().write.operation() == Operation.REVERT) {
          // Another job's revert has removed only that job's increments, whatever its floor.
          List<Range> rests = ranges.stream().flatMap(range -> range.subtract(removed)).toList();
          ranges.clear();
          ranges.addAll(rests);
        } else {
          lowerBounds.merge(removed.getRun(), removed.upper, RunPoint::max);
        }
      }
    }
    ranges.sort(Comparator.comparingLong(range -> range.lower.sequence()));
    List<Range> disjoint = new ArrayList<>();
    for (Range range : ranges) {
      // An opposite discard in another site brings the increments back.
      Range present = currentRuns.get(range.getRun());
      var rest =
          new Range(
              range.total,
              range.lower.max(lowerBounds.getOrDefault(range.getRun(), RunPoint.START)),
              present == null ? range.upper : range.upper.min(present.lower));
      if (!rest.isEmpty()) {
        disjoint.add(rest);
        lowerBounds.put(range.getRun(), rest.upper);
      }
    }
    return disjoint;
  }

  /**
   * Returns the last total of its run up to {@code total} that is not the job's, if there is one.
   */
  Entry findForeignTotal(Entry total) {
    Entry found = total;
    for (Entry previous = total;
        previous != null;
        previous = previousTotals.get(EntryName.of(found))) {
      found = previous;
    }
    return found;
  }

  /** Makes a {@code base} of the history include the runs that a rejoin has renamed since. */
  Entry addRenamedFloors(Entry base) {
    List<Entry> floors = new ArrayList<>(Counters.listIncludedFloors(base));
    for (Entry floor : Counters.listIncludedFloors(base)) {
      for (Range run : currentRuns.values()) {
        Entry former = formerTotals.get(EntryName.of(run.total));
        if (former != null
            && Counters.isSameRun(former, floor)
            && !Counters.isSameRun(former, run.total)
            && Counters.getLastSequence(floor) > splitRuns.getStart(run.getRun()).sequence()) {
          BigInteger amountAtFork = Counters.getAmount(former).subtract(run.upper.amount());
          floors.add(Counters.moveToRun(floor, run.getRun(), amountAtFork, floor.stamp()));
        }
      }
    }
    floors.sort(Entry::compareKey);
    return Counters.replaceIncludedFloors(base, Entries.listDistinctKeys(floors), base.stamp());
  }

  /** Returns the bases that the counter would have without the job's forms and resets. */
  List<Entry> listForeignBases(List<Range> resetRanges) {
    Map<EntryName, Entry> bases = new LinkedHashMap<>();
    Set<EntryName> discarded = new HashSet<>();
    Set<EntryName> reverted = new HashSet<>();
    List<Span> removedSpans = new ArrayList<>();
    for (Change change : changes) {
      Slot slot = change.slot();
      // A concurrent write's version of an older base can precede a revert that the history omits.
      for (Entry base : Entries.filter(slot.before(), Counters::isBase)) {
        if (change.step().role == Role.JOB || !history.precedesJob(base)) {
          bases.putIfAbsent(EntryName.of(base), base);
        }
      }
      if (change.step().role == Role.FOREIGN
          && change.step().write.operation() == Operation.REVERT) {
        slot.listRemoved().forEach(entry -> reverted.add(EntryName.of(entry)));
      } else if (change.step().role != Role.REVERT && !slot.isIncrement()) {
        listRemovedRanges(slot).forEach(range -> removedSpans.add(range.toSpan()));
        if (change.step().role == Role.FOREIGN || history.isBlocked(change)) {
          slot.listRemoved().forEach(entry -> discarded.add(EntryName.of(entry)));
        }
      }
    }
    unblockedResets.forEach(
        reset -> reset.listRemoved().forEach(entry -> discarded.remove(EntryName.of(entry))));
    List<Entry> stored = Entries.filter(current, Counters::isBase);

    stored.forEach(base -> bases.put(EntryName.of(base), base));
    bases.keySet().removeAll(reverted);
    for (Cancellation cancellation :
        history.listForeignCancellations(changes.getFirst().slot().key())) {
      bases.values().removeIf(base -> cancellation.cancelsIncrement(base.getDot()));
    }
    // A restored assignment has restored increments, which the terms of a base do not name.
    bases.values().removeIf(base -> history.isJobEntry(base) || hasRead(base, restoredDots));
    // A base replaces those whose increments its number includes. But if it has read the job's
    // assignment, it lacks what the bases before that assignment stand for.
    List<Dot> jobDots =
        Entries.filter(singleWrites, Counters::isAssignment).stream().map(Entry::getDot).toList();
    List<Span> includedByAll = listSpans(bases.values().stream());
    List<Span> includedWithoutJob =
        listSpans(bases.values().stream().filter(base -> !hasRead(base, jobDots)));
    List<Span> resetSpans = resetRanges.stream().map(Range::toSpan).toList();
    List<Span> currentSpans = currentRuns.values().stream().map(Range::toSpan).toList();
    Set<Entry> overruled =
        JobBases.findSuccessors(Entries.filter(stored, base -> !history.isJobEntry(base))).keySet();
    List<Entry> remaining = new ArrayList<>();
    for (Entry base : bases.values()) {
      Dot dot = base.getDot();
      // A base ends with the increment of its form.
      if ((stored.contains(base) && !overruled.contains(base))
          || (!BaseTerms.containsIncrement(
                  hasRead(base, jobDots) ? includedByAll : includedWithoutJob, dot)
              && !discarded.contains(EntryName.of(base))
              && (BaseTerms.containsIncrement(resetSpans, dot)
                  || (BaseTerms.containsIncrement(currentSpans, dot)
                      && !BaseTerms.containsIncrement(removedSpans, dot))))) {
        remaining.add(base);
      }
    }
    return remaining;
  }

  private static List<Span> listSpans(Stream<Entry> bases) {
    return BaseTerms.mergeSpans(
        bases.flatMap(base -> BaseTerms.of(base).spans().stream()).toList());
  }

  private static boolean hasRead(Entry base, List<Dot> assignments) {
    return assignments.stream().anyMatch(BaseTerms.of(base)::containsSingleWrite);
  }

  /** The assignment of a blocked revert is a value like any other, which a user may have chosen. */
  boolean isRestoredAssignment(Entry entry) {
    return Counters.isAssignment(entry) && unblockedReverts.contains(history.findAuthor(entry));
  }

  /** Returns the foreign assignments, idempotent increments and subtractions to restore. */
  List<Entry> listRemovedSingleWrites() {
    Set<EntryName> names = current.stream().map(EntryName::of).collect(Collectors.toSet());
    List<Slot> slots = new ArrayList<>(unblockedResets);
    for (Change change : changes) {
      if (change.step().role == Role.FOREIGN) {
        change.slot().listRemoved().forEach(entry -> names.add(EntryName.of(entry)));
      } else if (unblockedReverts.contains(change.step()) && !unblockedResets.isEmpty()) {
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
            && !Counters.isBase(entry)
            && names.add(EntryName.of(entry))) {
          removed.add(entry);
        }
      }
    }
    return removed;
  }

  BigInteger sumForeignIncrements(Range range, List<Subtraction> subtractions) {
    BigInteger sum = range.getAmount();
    for (Increment increment : listIncrements(range)) {
      sum = sum.subtract(increment.amount);
    }
    return streamParts(range, subtractions).map(Part::amount).reduce(sum, BigInteger::add);
  }

  private static Stream<Part> streamParts(Range range, List<Subtraction> subtractions) {
    return subtractions.stream()
        .filter(subtraction -> subtraction.appliesTo(range.getRun()))
        .flatMap(subtraction -> subtraction.parts().stream())
        .filter(
            part ->
                range.lower.sequence() < part.sequence()
                    && part.sequence() <= range.upper.sequence());
  }
}
