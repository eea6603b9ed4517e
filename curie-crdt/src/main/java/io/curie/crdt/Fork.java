package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The point after which two copies of a partition hold different deltas under the same dots of one
 * actor. Once one copy's later dots have another actor, the copies can be joined, and their later
 * writes are concurrent.
 *
 * @param lastCommonSequence the last delta of {@code actor} that both copies have
 * @param newActor an otherwise unused actor, which takes over the later dots with their sequences
 */
public record Fork(int actor, long lastCommonSequence, int newActor) {
  /** Returns {@code sequences} with the dots after the fork renamed. */
  public VersionVector rename(VersionVector sequences) {
    long sequence = sequences.get(actor);
    return sequence <= lastCommonSequence
        ? sequences
        : sequences.with(actor, lastCommonSequence).with(newActor, sequence);
  }

  /**
   * Returns {@code record} with the dots after each fork renamed, to be joined with {@code other}.
   *
   * @param prunedFloors by run id, the floors of retired actors that {@code other} has pruned
   */
  public static RecordDiff rename(
      List<Fork> forks, CrdtRecord record, CrdtRecord other, Map<Long, PrunedFloor> prunedFloors) {
    List<Entry> entries = record.listStoredEntries();
    VersionVector frontier = record.getFrontier();
    Map<Long, PrunedFloor> floors = prunedFloors;
    for (Fork fork : forks) {
      Map<Long, PrunedFloor> renamedFloors = fork.renameFloors(entries, floors, prunedFloors);
      entries = fork.rename(entries, other.listStoredEntries(), floors);
      floors = renamedFloors;
      frontier = fork.rename(frontier);
    }
    return RecordDiff.create(entries, frontier, VersionVector.EMPTY);
  }

  /**
   * Returns {@code record} with {@code renamer} applied to the values of its registers, for values
   * that contain dots. A value that {@code other} has too is not changed.
   */
  public static CrdtRecord renameValues(
      CrdtRecord record, CrdtRecord other, UnaryOperator<Value> renamer) {
    List<Entry> otherEntries = other.listStoredEntries();
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : record.listStoredEntries()) {
      if (entry.getKind() != EntryKey.REGISTER
          || otherEntries.stream()
              .anyMatch(each -> each.hasSameId(entry) && each.hasSameValue(entry))) {
        entries.add(entry);
      } else {
        var value = new ByteWriter();
        renamer.apply(FieldChanges.decodeValue(entry)).encode(value);
        entries.add(
            Entry.of(entry.copyPrefix(entry.keyLength()), value.toByteArray(), entry.stamp())
                .withOrdinal(entry.ordinal()));
      }
    }
    RecordDiff diff = RecordDiff.create(entries, record.getFrontier(), VersionVector.EMPTY);
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, record.getFrontier());
  }

  /** Returns {@code record} without the entries whose dot {@code isRemoved}, or the same one. */
  public static CrdtRecord removeEntries(CrdtRecord record, Predicate<Dot> isRemoved) {
    VersionVector frontier = record.getFrontier();
    List<Entry> kept =
        Entries.filter(record.listStoredEntries(), entry -> !isRemoved.test(entry.getDot()));
    return record.join(frontier, RecordDiff.create(kept, frontier, VersionVector.EMPTY), frontier);
  }

  /**
   * Returns the sums at the forks that the join of the renamed {@code record} removes from {@code
   * other} without leaving a floor. Another copy with the same runs needs them as pruned floors.
   */
  public static List<PrunedFloor> listRemovedBases(
      List<Fork> forks, CrdtRecord record, CrdtRecord other, Map<Long, PrunedFloor> prunedFloors) {
    List<PrunedFloor> bases = new ArrayList<>();
    List<Entry> floors = Entries.filter(record.listStoredEntries(), Entry::isFloor);
    List<Entry> otherEntries = floors.isEmpty() ? List.of() : other.listStoredEntries();
    for (Fork fork : forks) {
      for (Entry floor : Entries.filter(floors, fork::spansFork)) {
        selectRun(otherEntries, floor).stream()
            .limit(1)
            .filter(base -> !fork.spansFork(base))
            .map(PrunedFloor::fromEntry)
            .forEach(bases::add);
      }
      floors = fork.rename(floors, otherEntries, prunedFloors);
    }
    return bases;
  }

  private List<Entry> rename(
      List<Entry> entries, List<Entry> otherEntries, Map<Long, PrunedFloor> prunedFloors) {
    List<Entry> renamed = new ArrayList<>();
    for (Entry entry : entries) {
      if (spansFork(entry)) {
        List<Entry> otherRun = selectRun(otherEntries, entry);
        PrunedFloor pruned = prunedFloors.get(PrunedFloor.getRunId(entry));
        if (pruned != null && pruned.lastSequence() <= lastCommonSequence) {
          renamed.add(moveToNewRun(entry, pruned.amount()));
        } else {
          renamed.addAll(splitRun(entry, selectRun(entries, entry), otherRun));
        }
      } else if (Counters.includesFloors(entry)) {
        List<Entry> floors =
            renameFloors(Counters.listIncludedFloors(entry), otherEntries, prunedFloors);
        renamed.add(
            Counters.hasTerms(entry)
                ? Counters.replaceTerms(
                    entry,
                    Counters.getAmount(entry),
                    floors,
                    BaseTerms.of(entry)
                        .rename(this, run -> findForkPoint(entry, run, otherEntries, prunedFloors)),
                    rename(entry.stamp()))
                : Counters.replaceIncludedFloors(entry, floors, rename(entry.stamp())));
      } else if (Counters.isCancellation(entry)) {
        renamed.add(
            Cancellation.of(entry)
                .rename(this)
                .toEntry(entry.copyPrefix(entry.pathLength()), rename(entry.stamp()))
                .withOrdinal(entry.ordinal()));
      } else if (entry.getKind() == EntryKey.COUNTER) {
        // A resolution also has the floors of subtractions, which have no parts.
        Entry source =
            entry.isTotal() && Counters.isSubtraction(entry) ? renameParts(entry, entries) : entry;
        renamed.add(
            Counters.renameRun(source, rename(Counters.getRun(entry)), rename(entry.stamp())));
      } else if (entry.isRemoval()) {
        renamed.add(
            RemovalEntries.createEntry(
                    rename(RemovalEntries.getFrontier(entry)), rename(entry.stamp()))
                .withOrdinal(entry.ordinal()));
      } else if (entry.isResolution()) {
        var resolution = Resolution.of(entry);
        List<Entry> floors = renameFloors(resolution.floors(), otherEntries, prunedFloors);
        byte[] value = rename(resolution, floors).toBytes();
        renamed.add(
            Entry.of(entry.copyPrefix(entry.keyLength()), value, rename(entry.stamp()))
                .withOrdinal(entry.ordinal()));
      } else {
        renamed.add(entry.withStamp(rename(entry.stamp())));
      }
    }
    renamed.sort(null);
    return renamed;
  }

  /**
   * Returns the last point before the fork of {@code run} in the counter of {@code member}, or
   * {@link RunPoint#START} if it has none or that is unknown.
   */
  private RunPoint findForkPoint(
      Entry member, Dot run, List<Entry> otherEntries, Map<Long, PrunedFloor> prunedFloors) {
    if (run.sequence() > lastCommonSequence) {
      return RunPoint.START;
    }
    byte[] key = Counters.createTotalKey(member.copyPrefix(member.pathLength()), run);
    Entry total = Entry.of(key, BigInteger.ZERO.toByteArray(), member.stamp());
    PrunedFloor pruned = prunedFloors.get(PrunedFloor.getRunId(total));
    if (pruned != null && pruned.lastSequence() <= lastCommonSequence) {
      return new RunPoint(pruned.lastSequence(), pruned.amount());
    }
    List<Entry> otherRun = selectRun(otherEntries, total);
    return otherRun.isEmpty() || otherRun.stream().anyMatch(this::spansFork)
        ? RunPoint.START
        : RunPoint.of(otherRun.getFirst());
  }

  /** A cancellation among {@code entries} divides a part with increments on both sides. */
  private Entry renameParts(Entry entry, List<Entry> entries) {
    Subtraction subtraction = Subtraction.of(entry);
    for (Entry each : Entries.selectPrefix(entries, Slot.getKey(entry))) {
      if (Counters.isCancellation(each)) {
        subtraction =
            Cancellation.of(each)
                .splitParts(subtraction, new TreeSet<>(Set.of(lastCommonSequence)));
      }
    }
    return subtraction
        .rename(this)
        .toEntry(entry.copyPrefix(entry.pathLength()), entry.stamp())
        .withOrdinal(entry.ordinal());
  }

  /** Renames the floors inside an entry. A run that spans the fork gets one for each part. */
  private List<Entry> renameFloors(
      List<Entry> floors, List<Entry> otherEntries, Map<Long, PrunedFloor> prunedFloors) {
    NavigableSet<Entry> renamed =
        new TreeSet<>(Entries.filter(rename(floors, otherEntries, prunedFloors), Entry::isFloor));
    renamed.addAll(Entries.filter(floors, this::spansFork));
    return List.copyOf(renamed);
  }

  /** Returns the floors of the runs of {@code entries} under their new names. */
  private Map<Long, PrunedFloor> renameFloors(
      List<Entry> entries, Map<Long, PrunedFloor> floors, Map<Long, PrunedFloor> archive) {
    Map<Long, PrunedFloor> renamed = new HashMap<>();
    for (Entry entry : entries) {
      if (archive.isEmpty() || entry.getKind() != EntryKey.COUNTER) {
        continue;
      }
      long oldId = PrunedFloor.getRunId(entry);
      long newId = PrunedFloor.getRunId(entry, newActor);
      renamed.computeIfAbsent(oldId, floors::get);
      renamed.computeIfAbsent(newId, archive::get);
      Dot run = Counters.getRun(entry);
      if (!rename(run).equals(run)) {
        renamed.computeIfAbsent(newId, _ -> floors.get(oldId));
      }
    }
    // Only a run that is renamed whole needs an id that the archive lacks.
    if (archive.keySet().containsAll(renamed.keySet())) {
      return archive;
    }
    return renamed;
  }

  /** A run that spans the fork becomes two, and the resolution applies to both. */
  private Resolution rename(Resolution resolution, List<Entry> floors) {
    Set<Resolution.Source> discarded = new LinkedHashSet<>();
    for (Resolution.Source source : resolution.discarded()) {
      discarded.add(source.withDot(rename(source.dot())));
      if (source.isCounter() && source.dot().actor() == actor) {
        discarded.add(source.withDot(new Dot(newActor, source.dot().sequence())));
      }
    }
    return new Resolution(rename(resolution.observed()), discarded, floors, resolution.keptIds());
  }

  /**
   * Moves the increments after the fork to a run of the new actor. {@code otherRun} tells the sum
   * at the fork. It has not continued the run too, because a branch after a rollback starts new
   * runs.
   */
  private List<Entry> splitRun(Entry entry, List<Entry> run, List<Entry> otherRun) {
    if (otherRun.isEmpty() && Actor.isSalvageActor(actor)) {
      // An earlier fork split this run off, and the earlier salvage had no increment in it.
      return List.of(moveToNewRun(entry, BigInteger.ZERO));
    }
    if (otherRun.isEmpty() || otherRun.stream().anyMatch(this::spansFork)) {
      return List.of();
    }
    // A total precedes its floor, and a floor without a total has observed the last one.
    Entry base = otherRun.getFirst();
    Entry moved = moveToNewRun(entry, Counters.getAmount(base));
    boolean isBaseRemoved = base.isFloor() || isRemoved(base, run);
    return isBaseRemoved ? List.of(moved) : List.of(base, moved);
  }

  private Entry moveToNewRun(Entry entry, BigInteger amountAtFork) {
    var newRun = new Dot(newActor, Counters.getRun(entry).sequence());
    return IncrementTimes.copyTimes(
        entry,
        new RunPoint(lastCommonSequence, amountAtFork),
        Counters.moveToRun(entry, newRun, amountAtFork, rename(entry.stamp())));
  }

  /** Returns whether {@code entry} includes increments from before and from after the fork. */
  private boolean spansFork(Entry entry) {
    if (entry.getKind() != EntryKey.COUNTER) {
      return false;
    }
    Dot run = Counters.getRun(entry);
    return run.actor() == actor
        && run.sequence() <= lastCommonSequence
        && Counters.getLastSequence(entry) > lastCommonSequence;
  }

  private Stamp rename(Stamp stamp) {
    return new Stamp(rename(stamp.dot()), stamp.timestampMillis());
  }

  /**
   * Returns the run to which the renaming moves the increment of {@code run} at {@code sequence}.
   */
  Dot renameRun(Dot run, long sequence) {
    return run.actor() == actor && sequence > lastCommonSequence
        ? new Dot(newActor, run.sequence())
        : run;
  }

  Dot rename(Dot dot) {
    return renameRun(dot, dot.sequence());
  }

  /** Returns whether a floor in {@code run} removes all increments of {@code total}. */
  static boolean isRemoved(Entry total, List<Entry> run) {
    return run.stream()
        .anyMatch(
            floor ->
                floor.isFloor()
                    && Counters.getLastSequence(floor) >= Counters.getLastSequence(total));
  }

  static List<Entry> selectRun(List<Entry> entries, Entry member) {
    return Entries.filter(entries, entry -> Counters.isSameRun(entry, member));
  }
}
