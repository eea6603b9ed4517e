package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Recreates, in a salvaged record, the floors and tombstones that one side pruned because it had
 * retired the other.
 *
 * @param diff the whole salvaged record, already renamed
 * @param existing the cluster's record
 * @param dot a dot of the salvage that the cluster lacks
 */
public record PrunedRemovals(RecordDiff diff, CrdtRecord existing, Dot dot) {
  /**
   * Returns {@code diff} with the recreated entries.
   *
   * @param salvagedFloors by run id, the floors that the salvaged site has pruned
   * @param salvagedSequences the causal context of {@code diff}
   * @param isFromRetiredSite whether the cluster lacks a dot, and has not waited for it
   * @param isClosedInSalvage whether the salvaged site has not waited for an actor
   * @param hasClosedActors whether there is such an actor, even one without a salvaged write
   */
  public RecordDiff restoreEntries(
      Map<Long, PrunedFloor> salvagedFloors,
      VersionVector salvagedSequences,
      Predicate<Dot> isFromRetiredSite,
      IntPredicate isClosedInSalvage,
      boolean hasClosedActors) {
    List<Entry> added = listFloors(salvagedFloors, salvagedSequences);
    // The keep may have seen the other side's last delete, but only a mark is safe if it has not.
    if (existing.isPresent()
        ? mayLackTombstone(diff.getNewEntries())
            && mayHaveUnseenKeep(salvagedSequences, isClosedInSalvage, hasClosedActors)
        : mayLackTombstone(existing.listStoredEntries())
            && containsConfirmation(diff.getNewEntries(), isFromRetiredSite)) {
      added.add(Existence.createTombstone(new Stamp(dot, 0)));
    }
    if (added.isEmpty()) {
      return diff;
    }
    List<Entry> entries = new ArrayList<>(diff.getNewEntries());
    int ordinal =
        entries.stream()
            .filter(entry -> entry.getDot().equals(dot))
            .mapToInt(Entry::ordinal)
            .max()
            .orElse(-1);
    for (Entry entry : added) {
      entries.add(entry.withOrdinal(++ordinal));
    }
    entries.sort(null);
    return RecordDiff.create(
        entries, diff.getFrontier().with(dot.actor(), dot.sequence()), VersionVector.EMPTY);
  }

  private List<Entry> listFloors(
      Map<Long, PrunedFloor> salvagedFloors, VersionVector salvagedSequences) {
    List<Entry> floors = new ArrayList<>();
    if (salvagedFloors.isEmpty()) {
      return floors;
    }
    for (Entry entry :
        Entries.filter(existing.listStoredEntries(), each -> each.getKind() == EntryKey.COUNTER)) {
      PrunedFloor pruned = salvagedFloors.get(PrunedFloor.getRunId(entry));
      Dot run = Counters.getRun(entry);
      int originalOwner = Actor.getOriginalActor(run.actor());
      if (pruned == null && run.sequence() > salvagedSequences.get(originalOwner)) {
        // A rejoin has renamed the whole run, but not its id in the archive.
        pruned = salvagedFloors.get(PrunedFloor.getRunId(entry, originalOwner));
      }
      if (pruned == null || hasFloor(entry, pruned.lastSequence())) {
        continue;
      }
      var lastDot = new Dot(Counters.getRunOwner(entry), pruned.lastSequence());
      if (entry.isTotal() && lastDot.isCoveredBy(salvagedSequences)) {
        Entry removed =
            Entry.of(
                entry.copyPrefix(entry.keyLength()),
                pruned.amount().toByteArray(),
                new Stamp(lastDot, 0));
        floors.add(Counters.createFloor(removed).withStamp(new Stamp(dot, 0)));
      } else if (entry.isFloor()
          && Counters.getLastSequence(entry) >= pruned.lastSequence()
          && !floors.isEmpty()
          && Counters.isSameRun(floors.getLast(), entry)) {
        floors.removeLast();
      }
    }
    return floors;
  }

  /** A rejoin archives a sum that it removes, and a later removal can leave a floor for it too. */
  private boolean hasFloor(Entry member, long lastSequence) {
    return diff.getNewEntries().stream()
        .filter(entry -> entry.isFloor() && Counters.isSameRun(entry, member))
        .anyMatch(floor -> Counters.getLastSequence(floor) >= lastSequence);
  }

  /**
   * Returns whether a site that the salvaged one had retired has kept {@link #existing}, or may
   * have.
   */
  private boolean mayHaveUnseenKeep(
      VersionVector salvagedSequences, IntPredicate isClosedInSalvage, boolean hasClosedActors) {
    List<Entry> entries = existing.listStoredEntries();
    if (entries.stream()
        .anyMatch(entry -> !entry.isFloor() && entry.getDot().isCoveredBy(salvagedSequences))) {
      // The salvaged site has removed that entry, and a keep may still arrive.
      return hasClosedActors;
    }
    return containsConfirmation(entries, keep -> isClosedInSalvage.test(keep.actor()));
  }

  /** Returns whether {@code entries} are those of an absent record without a delete's tombstone. */
  private static boolean mayLackTombstone(List<Entry> entries) {
    return entries.stream()
        .allMatch(
            entry -> entry.isFloor() && !(entry.isTombstone() && Existence.isFromDelete(entry)));
  }

  private static boolean containsConfirmation(List<Entry> entries, Predicate<Dot> isSelected) {
    return entries.stream()
        .anyMatch(entry -> isConfirmation(entry) && isSelected.test(entry.getDot()));
  }

  private static boolean isConfirmation(Entry entry) {
    return entry.pathLength() == 0
        && entry.getKind() == EntryKey.MARKER
        && List.of(Existence.CONFIRMATION, Existence.FIELD_CONFIRMATION)
            .contains(Existence.of(entry));
  }
}
