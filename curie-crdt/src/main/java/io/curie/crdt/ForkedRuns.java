package io.curie.crdt;

import static io.curie.crdt.Fork.selectRun;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Prepares the counters of a salvaged record whose runs a {@link Fork} alone cannot rename. */
public final class ForkedRuns {
  /**
   * What a record's history tells of a run at a fork: its last total before it, and the sequence of
   * its first increment after it.
   */
  public static final class Split {
    private final Entry base;
    private final long nextSequence;

    private Split(Entry base, long nextSequence) {
      this.base = base;
      this.nextSequence = nextSequence;
    }

    private boolean isAtFork(Fork fork) {
      return Actor.isSameWriter(fork.actor(), base.getDot().actor())
          && base.getDot().sequence() <= fork.lastCommonSequence()
          && nextSequence > fork.lastCommonSequence();
    }

    /** Returns {@code entry}, which follows the fork, as one of the run that starts there. */
    private Entry moveEntry(Entry entry) {
      var run = new Dot(base.getDot().actor(), nextSequence);
      return Counters.moveToRun(entry, run, Counters.getAmount(base), entry.stamp());
    }
  }

  /** A result of {@link #undoRejoins}. */
  public static final class Translation {
    private CrdtRecord record;
    private final List<Entry> omittedEntries = new ArrayList<>();

    private Translation(CrdtRecord record) {
      this.record = record;
    }

    public CrdtRecord getRecord() {
      return record;
    }

    /** Returns false if the record lacks a counter whose split run could not be joined again. */
    public boolean isExact() {
      return omittedEntries.isEmpty();
    }

    /**
     * Returns {@code diff} such that its join keeps the omitted counters of {@code existing},
     * except those that the translated record had removed.
     */
    public RecordDiff retainOmittedCounters(RecordDiff diff, CrdtRecord existing) {
      List<Entry> totals = Entries.filter(omittedEntries, Entry::isTotal);
      return diff.retainEntries(
          Entries.filter(
              existing.listStoredEntries(),
              entry -> totals.stream().anyMatch(total -> isSameCounter(entry, total))));
    }

    /** Returns whether the record is absent only because its counters were omitted. */
    public boolean omitsAllFields() {
      return !record.isPresent() && omittedEntries.stream().anyMatch(Entry::isTotal);
    }
  }

  private ForkedRuns() {}

  /** Returns the renaming that gives the dots of a {@code rejoin} back to its actor. */
  public static Fork invert(Fork rejoin) {
    return new Fork(rejoin.newActor(), 0, rejoin.actor());
  }

  /**
   * Returns whether the renaming drops increments or removals of {@code record} that {@code
   * otherSequences} lacks, because the sum of their run at one of the {@code forks} is unknown.
   */
  public static boolean dropsIncrements(
      List<Fork> forks,
      CrdtRecord record,
      CrdtRecord other,
      VersionVector otherSequences,
      Map<Long, PrunedFloor> prunedFloors) {
    if (other.isErased()) {
      return false;
    }
    for (Entry entry : listDroppedEntries(forks, record, other, prunedFloors)) {
      Entry renamed = renameStamp(forks, entry);
      // An earlier rejoin may have split the run, and the join would remove that part.
      if (renamed.getDot().isCoveredBy(otherSequences)
          ? other.listStoredEntries().stream()
              .filter(each -> each.hasSameId(renamed) && isInRun(each))
              .anyMatch(
                  each -> Counters.getRun(each).sequence() != Counters.getRun(entry).sequence())
          : entry.isTotal() || hasTotal(other, entry)) {
        return true;
      }
    }
    return false;
  }

  private static List<Entry> listDroppedEntries(
      List<Fork> forks, CrdtRecord record, CrdtRecord other, Map<Long, PrunedFloor> prunedFloors) {
    List<Entry> entries = Entries.filter(record.listStoredEntries(), ForkedRuns::isInRun);
    if (entries.isEmpty()) {
      return entries;
    }
    List<Entry> renamed = Fork.rename(forks, record, other, prunedFloors).getNewEntries();
    return Entries.filter(
        entries, entry -> renamed.stream().noneMatch(renameStamp(forks, entry)::hasSameId));
  }

  private static Entry renameStamp(List<Fork> forks, Entry entry) {
    Dot dot = entry.getDot();
    for (Fork fork : forks) {
      dot = fork.rename(dot);
    }
    return entry.withStamp(new Stamp(dot, 0));
  }

  /** Returns whether {@code record} has a total of the run of {@code floor}, under any name. */
  private static boolean hasTotal(CrdtRecord record, Entry floor) {
    Dot run = Counters.getRun(floor);
    return Entries.filter(record.listStoredEntries(), ForkedRuns::isRunTotal).stream()
        .filter(total -> isSameCounter(total, floor))
        .map(Counters::getRun)
        .anyMatch(
            each ->
                each.sequence() == run.sequence() && Actor.isSameWriter(each.actor(), run.actor()));
  }

  /** Returns the runs that the write in the history's {@code row} continued across a fork. */
  public static List<Split> listSplits(List<Fork> forks, CrdtRecord row) {
    List<Split> splits = new ArrayList<>();
    WriteEffect effect = RecordedWrite.fromRow(row).decodeEffect();
    for (Entry base : Entries.filter(effect.before(), ForkedRuns::isRunTotal)) {
      for (Entry next : Entries.filter(selectRun(effect.after(), base), Entry::isTotal)) {
        var split = new Split(base, next.getDot().sequence());
        if (forks.stream().anyMatch(split::isAtFork)) {
          splits.add(split);
        }
      }
    }
    return splits;
  }

  /**
   * Returns {@code record} as if its writer had started a new run wherever one of the {@code forks}
   * would drop a run that has one of the {@code splits}.
   */
  public static CrdtRecord splitRuns(
      List<Fork> forks,
      CrdtRecord record,
      CrdtRecord other,
      Map<Long, PrunedFloor> prunedFloors,
      List<Split> splits) {
    CrdtRecord result = record;
    List<Split> remaining = new ArrayList<>(splits);
    for (int index = 0; index < forks.size(); index++) {
      List<Entry> dropped =
          listDroppedEntries(forks.subList(0, index + 1), result, other, prunedFloors);
      for (Split split : List.copyOf(remaining)) {
        List<Entry> entries = result.listStoredEntries();
        if (split.isAtFork(forks.get(index))
            && !selectRun(dropped, split.base).isEmpty()
            && !mayReferToRuns(entries, split.base)) {
          result = createRecord(splitRun(entries, split), record.getFrontier());
          remaining.remove(split);
          remaining.replaceAll(
              later ->
                  Counters.isSameRun(later.base, split.base)
                          && later.nextSequence > split.nextSequence
                      ? new Split(split.moveEntry(later.base), later.nextSequence)
                      : later);
        }
      }
    }
    return result;
  }

  private static List<Entry> splitRun(List<Entry> entries, Split split) {
    List<Entry> later =
        Entries.filter(
            selectRun(entries, split.base),
            entry -> Counters.getLastSequence(entry) >= split.nextSequence);
    if (later.isEmpty()) {
      return entries;
    }
    List<Entry> result = new ArrayList<>(entries);
    result.removeAll(later);
    later.forEach(entry -> result.add(split.moveEntry(entry)));
    // A total precedes its floor, and a floor that has observed the last total replaces it.
    if (later.getLast().isFloor()) {
      int ordinal = entries.stream().mapToInt(Entry::ordinal).max().orElseThrow() + 1;
      result.add(
          Counters.createFloor(split.base).withStamp(later.getLast().stamp()).withOrdinal(ordinal));
    } else if (selectRun(result, split.base).stream()
        .noneMatch(floor -> Counters.getLastSequence(floor) == split.base.getDot().sequence())) {
      result.add(split.base);
    }
    result.sort(null);
    return result;
  }

  /**
   * Returns {@code record} as it would be if the writes that {@code rejoins} renamed had been
   * replicated instead. It omits each counter with a split run that cannot be joined again.
   *
   * @param prunedFloors by run id, the floors that the record's copy has pruned
   */
  public static Translation undoRejoins(
      List<Fork> rejoins, CrdtRecord record, Map<Long, PrunedFloor> prunedFloors) {
    var result = new Translation(record);
    for (int count = 1; count <= rejoins.size(); count++) {
      result.record =
          undoLastRejoin(
              rejoins.subList(0, count), result.record, prunedFloors, result.omittedEntries);
    }
    return result;
  }

  private static CrdtRecord undoLastRejoin(
      List<Fork> rejoins,
      CrdtRecord record,
      Map<Long, PrunedFloor> prunedFloors,
      List<Entry> omittedEntries) {
    Fork rejoin = rejoins.getLast();
    List<Entry> entries = new ArrayList<>(record.listStoredEntries());
    for (Entry entry : record.listStoredEntries()) {
      boolean includesSplitRun =
          entry.getKind() == EntryKey.COUNTER
              && Counters.includesFloors(entry)
              && Counters.listIncludedFloors(entry).stream()
                  .anyMatch(floor -> isSplitOff(rejoin, floor));
      // A revert has removed only the split-off increments, and their floor is pruned.
      boolean lacksSplitRun =
          isRunTotal(entry)
              && Counters.getRunOwner(entry) == rejoin.actor()
              && Counters.getRun(entry).sequence() <= rejoin.lastCommonSequence()
              && prunedFloors.containsKey(PrunedFloor.getRunId(entry, rejoin.newActor()))
              && !Fork.isRemoved(entry, selectRun(entries, entry));
      if (includesSplitRun
          || lacksSplitRun
          || (isSplitOff(rejoin, entry)
              && entries.contains(entry)
              && (mayReferToRuns(entries, entry)
                  || !joinRun(rejoins, entry, entries, prunedFloors)))) {
        entries.stream().filter(each -> isSameCounter(each, entry)).forEach(omittedEntries::add);
        entries.removeIf(each -> isSameCounter(each, entry));
      }
    }
    entries.sort(null);
    CrdtRecord joined = createRecord(entries, record.getFrontier());
    RecordDiff diff = Fork.rename(List.of(invert(rejoin)), joined, CrdtRecord.EMPTY, Map.of());
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, diff.getFrontier());
  }

  /** Adds the sum at the fork to the run of {@code member}. Returns false if that is unknown. */
  private static boolean joinRun(
      List<Fork> rejoins, Entry member, List<Entry> entries, Map<Long, PrunedFloor> prunedFloors) {
    Fork rejoin = rejoins.getLast();
    var run = new Dot(rejoin.actor(), Counters.getRun(member).sequence());
    List<Entry> later = selectRun(entries, member);
    List<Entry> earlier =
        selectRun(entries, Counters.moveToRun(member, run, BigInteger.ZERO, member.stamp()));
    boolean isBaseRemoved = later.getLast().isFloor();
    // A revert can remove only the later increments, which no floor of the joined run can express.
    if (isBaseRemoved
        && !earlier.isEmpty()
        && earlier.getFirst().isTotal()
        && !Fork.isRemoved(earlier.getFirst(), earlier)) {
      return false;
    }
    long lastSequence = earlier.isEmpty() ? 0 : Counters.getLastSequence(earlier.getFirst());
    BigInteger base = earlier.isEmpty() ? BigInteger.ZERO : Counters.getAmount(earlier.getFirst());
    List<Integer> owners = new ArrayList<>(List.of(rejoin.actor()));
    rejoins.stream()
        .filter(each -> each.actor() == rejoin.actor() && !each.equals(rejoin))
        .forEach(each -> owners.add(each.newActor()));
    for (int owner : owners) {
      PrunedFloor pruned = prunedFloors.get(PrunedFloor.getRunId(member, owner));
      if (pruned != null && pruned.lastSequence() > lastSequence) {
        if (!isBaseRemoved) {
          return false;
        }
        lastSequence = pruned.lastSequence();
        base = base.add(pruned.amount());
      }
    }
    if (lastSequence == 0) {
      return false;
    }
    entries.removeAll(later);
    entries.removeAll(isBaseRemoved ? earlier : Entries.filter(earlier, Entry::isTotal));
    for (Entry entry : later) {
      entries.add(Counters.moveToRun(entry, run, base.negate(), entry.stamp()));
    }
    return true;
  }

  private static boolean isSplitOff(Fork rejoin, Entry entry) {
    return isInRun(entry)
        && Counters.getRunOwner(entry) == rejoin.newActor()
        && Counters.getRun(entry).sequence() <= rejoin.lastCommonSequence();
  }

  /**
   * Returns the ids that {@code rejoins} may have given or taken from the runs of {@code record}
   * whose totals follow {@code sequences}.
   */
  public static Set<Long> listRunIds(
      List<Fork> rejoins, CrdtRecord record, VersionVector sequences) {
    Set<Long> ids = new HashSet<>();
    for (Entry entry :
        Entries.filter(
            record.listStoredEntries(),
            each -> isRunTotal(each) && !each.getDot().isCoveredBy(sequences))) {
      for (Fork rejoin : rejoins) {
        if (Actor.isSameWriter(rejoin.actor(), Counters.getRunOwner(entry))) {
          ids.add(PrunedFloor.getRunId(entry));
          ids.add(PrunedFloor.getRunId(entry, rejoin.actor()));
          ids.add(PrunedFloor.getRunId(entry, rejoin.newActor()));
        }
      }
    }
    return ids;
  }

  /** Returns the totals of {@code before} whose runs have left no entry in {@code after}. */
  public static List<PrunedFloor> listRemovedRuns(CrdtRecord before, CrdtRecord after) {
    List<Entry> remaining = after.listStoredEntries();
    return Entries.filter(before.listStoredEntries(), ForkedRuns::isRunTotal).stream()
        .filter(total -> selectRun(remaining, total).isEmpty())
        .map(PrunedFloor::fromEntry)
        .toList();
  }

  /**
   * Returns the renamed {@code diff} without the new increments that may be retries of those that
   * {@code existing} has from the actor of {@code fork} after it, or their originals.
   */
  public static RecordDiff removeRetries(
      RecordDiff diff, CrdtRecord existing, Dot fork, VersionVector existingSequences) {
    List<Entry> candidates =
        Entries.filter(
            existing.listStoredEntries(),
            entry ->
                entry.getKind() == EntryKey.COUNTER
                    && Counters.getRunOwner(entry) == fork.actor()
                    && Counters.getLastSequence(entry) > fork.sequence());
    Predicate<Entry> isRetry =
        entry ->
            entry.getKind() == EntryKey.COUNTER
                && entry.isTotal()
                && !Counters.isAssignment(entry)
                && Counters.findIncrementId(entry) == null
                && !entry.getDot().isCoveredBy(existingSequences)
                && Actor.getSite(entry.getDot().actor()) == Actor.getSite(fork.actor())
                && candidates.stream().anyMatch(other -> isSameCounter(other, entry));
    return RecordDiff.create(
        Entries.filter(diff.getNewEntries(), isRetry.negate()),
        diff.getFrontier(),
        VersionVector.EMPTY);
  }

  /** Assignments, discards and reverts name the runs that they apply to. */
  private static boolean mayReferToRuns(List<Entry> entries, Entry member) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.isResolution()
                    || (isSameCounter(entry, member)
                        && !isInRun(entry)
                        && Counters.findIncrementId(entry) == null));
  }

  private static boolean isSameCounter(Entry entry, Entry member) {
    return entry.pathLength() == member.pathLength()
        && entry.hasCommonPrefix(member, member.pathLength() + 1);
  }

  /** Returns whether {@code entry} is the total or the floor of a run that can be continued. */
  private static boolean isInRun(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && !Counters.isConditionalFloor(entry)
        && !Counters.isCancellation(entry)
        && Counters.isContinuable(entry);
  }

  private static boolean isRunTotal(Entry entry) {
    return isInRun(entry) && entry.isTotal();
  }

  private static CrdtRecord createRecord(List<Entry> entries, VersionVector frontier) {
    RecordDiff diff = RecordDiff.create(entries, frontier, VersionVector.EMPTY);
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, frontier);
  }
}
