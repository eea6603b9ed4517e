package io.curie.crdt;

import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Decides which of a record's floors without a total {@link CrdtRecord#pruneFloors} removes. */
final class OrphanFloors {
  private OrphanFloors() {}

  /** Returns whether the stored {@code entries} of a present record have a floor to prune. */
  static boolean hasCandidate(CrdtRecord record, List<Entry> entries, boolean needsTombstones) {
    Predicate<Entry> isNeeded = matchNeeded(record, entries);
    // A tombstone of format version 3 always counts, because the stored lists have its record.
    Predicate<Entry> isCandidate =
        floor -> floor.getKind() == EntryKey.TOMBSTONE ? !needsTombstones : !isNeeded.test(floor);
    return Entries.pruneOrphanFloors(entries, isCandidate).size() < entries.size();
  }

  static List<Entry> prune(
      CrdtRecord record,
      List<Entry> entries,
      boolean needsTombstones,
      BiPredicate<Integer, Dot> isSeenByOwner,
      Predicate<Dot> isRunPrunable) {
    Predicate<Entry> isNeeded = matchNeeded(record, entries);
    return Entries.pruneOrphanFloors(
        entries,
        floor -> {
          if ((floor.isTombstone() && !floor.isRemoval() && !floor.isAccess())
              ? needsTombstones
              : isNeeded.test(floor)) {
            return false;
          }
          if (floor.isTombstone() || Counters.isFloorWithDetails(floor)) {
            return isSeenByOwner.test(CrdtRecord.ALL_OWNERS, floor.getDot());
          }
          return isRunPrunable.test(Counters.getRun(floor))
              && isSeenByOwner.test(Counters.getRunOwner(floor), floor.getDot());
        });
  }

  private static Predicate<Entry> matchNeeded(CrdtRecord record, List<Entry> entries) {
    Set<Entry> elementTombstones = ImportedEdits.selectRetainedTombstones(entries);
    return floor ->
        floor.isRemoval()
            ? RemovalEntries.isEffective(floor, record)
            : floor.isAccess()
                ? AccessEntries.isEffective(floor, record)
                : elementTombstones.contains(floor)
                    || ConditionalFloors.isEffective(floor, entries)
                    || Cancellation.isNeeded(floor, entries);
  }
}
