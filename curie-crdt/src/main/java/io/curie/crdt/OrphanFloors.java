package io.curie.crdt;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Decides which of a record's floors without a total {@link CrdtRecord#pruneFloors} removes. */
final class OrphanFloors {
  private OrphanFloors() {}

  /** Returns whether the stored {@code entries} of a present record have a floor to prune. */
  static boolean hasCandidate(CrdtRecord record, List<Entry> entries, boolean needsTombstones) {
    // A tombstone of format version 3 always counts, because the stored lists have its record.
    Predicate<Entry> isCandidate =
        floor ->
            floor.getKind() == EntryKey.TOMBSTONE
                ? !needsTombstones
                : !isNeeded(floor, record, entries);
    return Entries.pruneOrphanFloors(entries, isCandidate).size() < entries.size();
  }

  static List<Entry> prune(
      CrdtRecord record,
      List<Entry> entries,
      boolean needsTombstones,
      BiPredicate<Integer, Dot> isSeenByOwner,
      Predicate<Dot> isRunPrunable) {
    return Entries.pruneOrphanFloors(
        entries,
        floor -> {
          if ((floor.isTombstone() && !floor.isRemoval())
              ? needsTombstones
              : isNeeded(floor, record, entries)) {
            return false;
          }
          if (floor.isTombstone() || Counters.isCancellation(floor)) {
            return isSeenByOwner.test(CrdtRecord.ALL_OWNERS, floor.getDot());
          }
          return isRunPrunable.test(Counters.getRun(floor))
              && isSeenByOwner.test(Counters.getRunOwner(floor), floor.getDot());
        });
  }

  private static boolean isNeeded(Entry floor, CrdtRecord record, List<Entry> entries) {
    if (floor.isRemoval()) {
      return RemovalEntries.isEffective(floor, record);
    }
    return ConditionalFloors.isEffective(floor, entries) || Cancellation.isNeeded(floor, entries);
  }
}
