package io.curie.crdt;

import static io.curie.crdt.RepeatedEntries.isContinuableTotal;

import io.curie.crdt.RemovedEntries.EntryId;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Performs {@link RepeatedEntries#transferChanges} for one record. */
final class RepetitionMerge {
  private final RepeatedEntries repetition;
  private final RecordKey key;
  private final List<Entry> kept;
  private final List<Entry> dropped;
  private final Map<Long, PrunedFloor> prunedFloors;

  /** The entries of {@link #kept} that the original or a later write has added. */
  private final List<Entry> candidates;

  /** The original's sequence, or 0 if no entry shows it. */
  private final long originalSequence;

  /** The entries to add, by their keys. */
  private final Map<Entry, Entry> additions = new TreeMap<>(Entry::compareKey);

  private boolean isExact = true;

  RepetitionMerge(
      RepeatedEntries repetition,
      RecordKey key,
      List<Entry> kept,
      List<Entry> dropped,
      Map<Long, PrunedFloor> prunedFloors) {
    this.repetition = repetition;
    this.key = key;
    this.kept = kept;
    this.dropped = dropped;
    this.prunedFloors = prunedFloors;
    candidates = RepeatedEntries.selectValues(kept, repetition.mayBeKept());
    originalSequence = findOriginalSequence();
  }

  private long findOriginalSequence() {
    long sequence = candidates.stream().mapToLong(this::getFirstSequence).min().orElse(0);
    if (isSequenceKnown()) {
      return repetition.isOriginalSequence(sequence) ? sequence : 0;
    }
    for (Entry entry : Entries.filter(candidates, each -> getFirstSequence(each) == sequence)) {
      if (repetition.hasFingerprint(key, entry, RepeatedEntries.encodeMinSequence(sequence))
          || (entry.getDot().sequence() == sequence
              && !entry.stamp().hasEventTime()
              && hasRepeatedTimestamp(entry))) {
        return sequence;
      }
    }
    return 0;
  }

  /** If so, an entry without the {@link #originalSequence} is from a later write. */
  private boolean isSequenceKnown() {
    return repetition.originalFirstSequence() > 0;
  }

  /** Returns the first sequence after the common ones that {@code entry} is known to include. */
  private long getFirstSequence(Entry entry) {
    return entry.isTotal() && !startsBeforeFork(entry)
        ? Counters.getRun(entry).sequence()
        : entry.getDot().sequence();
  }

  RepeatedEntries.Result transferChanges(CrdtRecord joined, Dot newDot, Predicate<Dot> isNew) {
    List<Entry> before = joined.listStoredEntries();
    Set<ByteBuffer> liveKeys =
        RepeatedEntries.selectValues(dropped, repetition.droppedDots()::contains).stream()
            .map(RepetitionMerge::getCommonKey)
            .collect(Collectors.toSet());
    List<Entry> unmatched = new ArrayList<>();
    for (Entry entry : Entries.filter(candidates, each -> !liveKeys.contains(getCommonKey(each)))) {
      Entry commonTotal = findCommonTotal(entry);
      if (commonTotal == null) {
        unmatched.add(entry);
      } else {
        addSubtraction(entry, commonTotal, before, newDot);
      }
    }
    Set<EntryId> removedIds =
        unmatched.stream()
            .filter(entry -> entry.getDot().sequence() == originalSequence)
            .map(EntryId::of)
            .collect(Collectors.toSet());
    if (originalSequence == 0
        && !isSequenceKnown()
        && unmatched.stream().anyMatch(this::hasRepeatedTimestamp)) {
      isExact = false;
    }
    if (dropped.stream().anyMatch(this::cancelsRepetition)) {
      isExact = false;
    }
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : Entries.filter(before, each -> !removedIds.contains(EntryId.of(each)))) {
      List<Entry> floors = Counters.includesFloors(entry) ? listMissingFloors(entry) : List.of();
      if (floors.isEmpty()) {
        entries.add(entry);
      } else if (isNew.test(entry.getDot())) {
        NavigableSet<Entry> included = new TreeSet<>(Entry::compareKey);
        included.addAll(floors);
        included.addAll(Counters.listIncludedFloors(entry));
        entries.add(Counters.replaceIncludedFloors(entry, List.copyOf(included), entry.stamp()));
      } else {
        // A new dot for the entry would undo its concurrent removal.
        entries.add(entry);
        addConditionalFloor(entry, floors, new Stamp(newDot, 0));
      }
    }
    for (Entry entry : Entries.filter(dropped, Entry::isResolution)) {
      addResolution(entry, entries, new Stamp(newDot, 0));
    }
    addFloors(unmatched, before);
    List<Entry> added = assignIds(before, newDot);
    entries = Entries.merge(entries, added);
    if (entries.size() == before.size()
        && Entries.isPairwise(
            before, entries, (left, right) -> left.hasSameId(right) && left.hasSameValue(right))) {
      return new RepeatedEntries.Result(joined, isExact);
    }
    VersionVector frontier =
        added.isEmpty() ? joined.getFrontier() : joined.getFrontier().including(newDot);
    RecordDiff state = RecordDiff.create(entries, frontier, VersionVector.EMPTY);
    return new RepeatedEntries.Result(
        CrdtRecord.EMPTY.join(VersionVector.EMPTY, state, frontier), isExact);
  }

  /** Returns the {@link #additions} with {@code newDot}, and ordinals that {@code joined} lacks. */
  private List<Entry> assignIds(List<Entry> joined, Dot newDot) {
    int ordinal =
        joined.stream()
            .filter(entry -> entry.getDot().equals(newDot))
            .mapToInt(Entry::ordinal)
            .max()
            .orElse(-1);
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : additions.values()) {
      long timestampMillis = entry.isTotal() ? entry.stamp().timestampMillis() : 0;
      entries.add(entry.withStamp(new Stamp(newDot, timestampMillis)).withOrdinal(++ordinal));
    }
    return entries;
  }

  /** A key has one entry for each dot. */
  private void addEntry(Entry entry) {
    isExact &= additions.putIfAbsent(entry, entry) == null;
  }

  /** Makes {@code target}, which other sites already have, include {@code floors}. */
  private void addConditionalFloor(Entry target, List<Entry> floors, Stamp stamp) {
    Entry floor = ConditionalFloors.createForEntry(target, floors, stamp);
    Entry earlier = additions.get(floor);
    if (earlier != null && ConditionalFloors.hasTargets(earlier) && !target.isFloor()) {
      List<Entry> allFloors = new ArrayList<>(floors);
      allFloors.addAll(Counters.listIncludedFloors(earlier));
      additions.put(earlier, ConditionalFloors.createForEntry(target, allFloors, stamp));
    } else {
      addEntry(floor);
    }
  }

  /**
   * Adds a copy of the dropped history's resolution {@code entry} that has observed the original,
   * and has made the same choice about it as about the repetition.
   */
  private void addResolution(Entry entry, List<Entry> joined, Stamp stamp) {
    Resolution read = Resolution.of(entry);
    List<Resolution.Source> sources =
        read.discarded().stream()
            .filter(source -> repetition.droppedDots().contains(source.dot()))
            .toList();
    if (repetition.droppedDots().contains(entry.getDot())
        || repetition.droppedDots().stream().noneMatch(dot -> dot.isCoveredBy(read.observed()))) {
      return;
    }
    List<Entry> originals =
        Entries.filter(
            Entries.selectPrefix(candidates, entry.copyPrefix(entry.pathLength())),
            each ->
                isContinuableTotal(each)
                    ? repetition.hasFingerprint(key, each, RepeatedEntries.INCREMENTED)
                        && mayIncludeOriginal(each)
                    : each.getDot().sequence() == originalSequence);
    if (originals.isEmpty()) {
      isExact &=
          sources.isEmpty() || originalSequence > 0 || isSequenceKnown() || candidates.isEmpty();
      return;
    }
    // The joined entry's dots are renamed, unlike those of the dropped copy.
    Entry renamed =
        joined.stream()
            .filter(each -> each.isResolution() && isRenamedCopy(each, entry))
            .findFirst()
            .orElse(null);
    if (renamed == null) {
      isExact &= sources.isEmpty();
      return;
    }
    Resolution resolution = Resolution.of(renamed);
    VersionVector observed = resolution.observed();
    Set<Resolution.Source> discarded = new LinkedHashSet<>(resolution.discarded());
    NavigableSet<Entry> floors = new TreeSet<>(Entry::compareKey);
    for (Entry original : originals) {
      Dot dot = original.getDot();
      if (isContinuableTotal(original)) {
        Entry floor = createObservedFloor(original, read, resolution);
        if (floor == null) {
          isExact &= sources.isEmpty();
          continue;
        }
        floors.add(floor);
        dot = floor.getDot();
      }
      observed = observed.including(dot);
      for (Resolution.Source source : sources) {
        discarded.add(source.withDot(Resolution.Source.of(original).dot()));
      }
    }
    floors.addAll(resolution.floors());
    isExact &= !stamp.dot().isCoveredBy(resolution.observed());
    byte[] value =
        new Resolution(observed, discarded, List.copyOf(floors), resolution.keptIds()).toBytes();
    addEntry(Entry.of(entry.copyPrefix(entry.keyLength()), value, stamp));
  }

  /** Returns the floor of {@code total} that matches the one of the repetition in {@code read}. */
  private @Nullable Entry createObservedFloor(Entry total, Resolution read, Resolution renamed) {
    return selectCounter(read.floors(), total).stream()
        .filter(this::isFloorOfRepetition)
        .findFirst()
        .map(floor -> createFloor(total, Counters.getAmount(floor), renamed.floors()))
        .orElse(null);
  }

  /**
   * Returns the total that the dropped history still has in the run of {@code entry}, or null. A
   * revert removes the repetition and leaves that total, so a floor would remove too much.
   */
  private @Nullable Entry findCommonTotal(Entry entry) {
    if (!isContinuableTotal(entry) || !startsBeforeFork(entry)) {
      return null;
    }
    return selectCounter(dropped, entry).stream()
        .filter(RepeatedEntries::isContinuableTotal)
        .filter(total -> BaseTerms.isSameDot(Counters.getRun(total), Counters.getRun(entry)))
        .max(Comparator.comparingLong(Counters::getLastSequence))
        .orElse(null);
  }

  /** Cancels the original increment in {@code total}, where it follows {@code commonTotal}. */
  private void addSubtraction(Entry total, Entry commonTotal, List<Entry> joined, Dot newDot) {
    boolean endsWithOriginal = total.getDot().sequence() == originalSequence;
    if (!endsWithOriginal
        && !(repetition.hasFingerprint(key, total, RepeatedEntries.INCREMENTED)
            && mayIncludeOriginal(total))) {
      return;
    }
    List<Entry> counter = Entries.removeOrphanFloors(selectCounter(joined, total));
    if (counter.stream().noneMatch(each -> Counters.isSameRun(each, total))) {
      return;
    }
    BigInteger increment = findRemovedIncrement(total);
    long previousSequence = Counters.getLastSequence(commonTotal);
    if (increment == null
        || previousSequence > repetition.commonSequence()
        || !(endsWithOriginal || continuesCommonRun(total))) {
      isExact = false;
      return;
    }
    var subtraction =
        Subtraction.createForRejoin(Counters.getRun(total), previousSequence, increment);
    List<Subtraction> existing = Subtraction.listEffective(counter);
    isExact &= existing.stream().noneMatch(each -> each.isAmbiguousFor(subtraction));
    if (existing.stream().noneMatch(each -> each.id() == subtraction.id())) {
      var stamp = new Stamp(newDot, commonTotal.stamp().timestampMillis());
      addEntry(subtraction.toEntry(total.copyPrefix(total.pathLength()), stamp));
    }
  }

  /** Adds floors for the removed increments that later ones have joined in a total. */
  private void addFloors(List<Entry> unmatched, List<Entry> joined) {
    for (Entry total : Entries.filter(unmatched, RepeatedEntries::isContinuableTotal)) {
      if (total.getDot().sequence() == originalSequence
          || !repetition.hasFingerprint(key, total, RepeatedEntries.INCREMENTED)
          || !mayIncludeOriginal(total)) {
        continue;
      }
      BigInteger increment = findRemovedIncrement(total);
      Entry floor = increment == null ? null : createFloor(total, increment, joined);
      if (floor == null) {
        isExact = false;
      } else {
        addEntry(floor);
      }
    }
  }

  /** Returns the amount in the floor of the repetition's run, which has no other increment. */
  private @Nullable BigInteger findRemovedIncrement(Entry total) {
    for (Entry entry : selectCounter(dropped, total)) {
      if (isFloorOfRepetition(entry)) {
        return Counters.getAmount(entry);
      }
    }
    for (Dot run : repetition.droppedDots()) {
      Entry moved = Counters.moveToRun(total, run, BigInteger.ZERO, total.stamp());
      PrunedFloor floor = prunedFloors.get(PrunedFloor.getRunId(moved));
      if (floor != null) {
        return floor.amount();
      }
    }
    return null;
  }

  /**
   * Returns the floors that an assignment, a base or a conditional floor needs to include the
   * original increment.
   */
  private List<Entry> listMissingFloors(Entry entry) {
    // The floors of the joined entry are renamed, unlike those of the dropped copy.
    Entry removal =
        selectCounter(dropped, entry).stream()
            .filter(each -> Counters.includesFloors(each) && isRenamedCopy(each, entry))
            .flatMap(each -> Counters.listIncludedFloors(each).stream())
            .filter(this::isFloorOfRepetition)
            .findFirst()
            .orElse(null);
    if (removal == null) {
      return List.of();
    }
    List<Entry> included = Counters.listIncludedFloors(entry);
    List<Entry> floors = new ArrayList<>();
    for (Entry total : selectCounter(candidates, entry)) {
      if (isContinuableTotal(total)
          && mayIncludeOriginal(total)
          && included.stream().noneMatch(each -> isFloorAfterFork(each, total))) {
        Entry floor = createFloor(total, Counters.getAmount(removal), included);
        if (floor == null) {
          isExact = false;
        } else {
          floors.add(floor);
        }
      }
    }
    return floors;
  }

  /**
   * Returns the floor of {@code total}'s run up to the original increment, or null if it is
   * unknown.
   *
   * @param floors has the dropped history's floor of {@code total}'s run, if that is a common one
   */
  private @Nullable Entry createFloor(Entry total, BigInteger increment, List<Entry> floors) {
    Dot run = Counters.getRun(total);
    if (total.getDot().sequence() == originalSequence) {
      return Counters.createFloor(total);
    }
    if (run.actor() != repetition.originalActor()
        || (run.sequence() != originalSequence && !continuesCommonRun(total))) {
      return null;
    }
    Entry base =
        floors.stream()
            .filter(each -> each.isFloor() && Counters.isSameRun(each, total))
            .findFirst()
            .orElse(null);
    // A fork moves the increments that follow it to a run of the salvage actor.
    if (base == null && startsBeforeFork(total) && !Actor.isSalvageActor(run.actor())) {
      return null;
    }
    BigInteger amount = base == null ? increment : increment.add(Counters.getAmount(base));
    // No write of the record lies between the common ones and the original.
    var last = new Dot(run.actor(), Math.max(originalSequence, repetition.commonSequence() + 1));
    return Counters.createFloor(
        Entry.of(total.copyPrefix(total.keyLength()), amount.toByteArray(), new Stamp(last, 0)));
  }

  /** Returns false if {@code total} lacks the original increment, or a floor has removed that. */
  private boolean mayIncludeOriginal(Entry total) {
    List<Entry> counter = selectCounter(kept, total);
    long runSequence = Counters.getRun(total).sequence();
    if (counter.stream().anyMatch(each -> isFloorAfterFork(each, total))) {
      return false;
    }
    if (originalSequence > 0) {
      return runSequence == originalSequence
          || (startsBeforeFork(total)
              && counter.stream()
                  .noneMatch(each -> Counters.getRun(each).sequence() == originalSequence));
    }
    return startsBeforeFork(total)
        || (!isSequenceKnown()
            && (runSequence < total.getDot().sequence() || hasRepeatedTimestamp(total))
            && selectCounter(candidates, total).stream().noneMatch(this::continuesCommonRun));
  }

  /** Returns whether the original has certainly continued the run of {@code total}. */
  private boolean continuesCommonRun(Entry total) {
    return startsBeforeFork(total)
        && repetition.hasFingerprint(key, total, RepeatedEntries.CONTINUES_RUN)
        && selectCounter(candidates, total).stream().filter(this::startsBeforeFork).count() == 1;
  }

  /** Returns whether {@code entry} is a subtraction that names the repetition. */
  private boolean cancelsRepetition(Entry entry) {
    return entry.isTotal()
        && Counters.isSubtraction(entry)
        && repetition.droppedDots().contains(Subtraction.of(entry).run());
  }

  private boolean isFloorOfRepetition(Entry entry) {
    return entry.isFloor()
        && !Counters.isConditionalFloor(entry)
        && Counters.isContinuable(entry)
        && repetition.droppedDots().contains(Counters.getRun(entry));
  }

  private boolean isFloorAfterFork(Entry entry, Entry total) {
    return entry.isFloor()
        && Counters.isSameRun(entry, total)
        && Counters.getLastSequence(entry) > repetition.commonSequence();
  }

  private boolean startsBeforeFork(Entry total) {
    return Counters.getRun(total).sequence() <= repetition.commonSequence();
  }

  private boolean hasRepeatedTimestamp(Entry entry) {
    return repetition.hasFingerprint(key, entry, entry.stamp().timestampMillis());
  }

  private static boolean isRenamedCopy(Entry entry, Entry renamed) {
    return Actor.isSameWriter(entry.getDot().actor(), renamed.getDot().actor())
        && entry.getDot().sequence() == renamed.getDot().sequence()
        && entry.ordinal() == renamed.ordinal()
        && entry.stamp().timestampMillis() == renamed.stamp().timestampMillis();
  }

  private static List<Entry> selectCounter(List<Entry> entries, Entry member) {
    return Entries.selectPrefix(entries, member.copyPrefix(member.pathLength() + 1));
  }

  /** The copies of an increment or of an assignment belong to different runs. */
  private static ByteBuffer getCommonKey(Entry entry) {
    int counterKeyLength = entry.pathLength() + (Counters.isAssignment(entry) ? 2 : 1);
    return ByteBuffer.wrap(
        entry.copyPrefix(entry.isTotal() ? counterKeyLength : entry.keyLength()));
  }
}
