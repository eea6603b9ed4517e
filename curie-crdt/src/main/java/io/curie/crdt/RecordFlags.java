package io.curie.crdt;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bits of a record's header, which answer common questions without parsing its entries. */
final class RecordFlags {
  static final int IS_PRESENT = 1;
  static final int IS_ERASED = 1 << 1;
  static final int HAS_CONFLICTS = 1 << 2;
  static final int HAS_ORPHAN_FLOORS = 1 << 3;
  static final int IS_SEGMENTED = 1 << 4;

  /** Some field has several values, which may be equal. */
  static final int HAS_OVERLAPS = 1 << 5;

  /** The header ends with {@link SuppressedEntries}. */
  static final int HAS_RESOLUTIONS = 1 << 6;

  /** Unset in the records of format versions 1 and 2, which may wrongly lack HAS_CONFLICTS. */
  static final int HAS_EXACT_FLAGS = 1 << 7;

  private RecordFlags() {}

  /** Returns the flags that depend on the visible {@code entries}. */
  static int compute(EntryReader entries, Summary summary, boolean hasResolutions) {
    if (summary.visibleCount() == 0) {
      // A discard survives a concurrent delete, and users must be able to find what it stores.
      return (hasResolutions ? IS_PRESENT | HAS_CONFLICTS : 0)
          | (summary.orphanCount() > 0 ? HAS_ORPHAN_FLOORS : 0);
    }
    if (summary.visibleCount() == 1 && Entries.isErased(entries.getSegment(0))) {
      return IS_ERASED;
    }

    boolean hasConflicts =
        summary.conflictCount() > 0 || hasConflicts(entries, summary.overlapCount() > 0);
    return IS_PRESENT
        | (summary.overlapCount() > 0 ? HAS_OVERLAPS : 0)
        | (hasConflicts ? HAS_CONFLICTS : 0)
        | (summary.orphanCount() > 0 ? HAS_ORPHAN_FLOORS : 0);
  }

  /** Computes {@link #HAS_CONFLICTS} of a present record. */
  static boolean hasConflicts(EntryReader entries, boolean hasOverlaps) {
    return Existence.isDeletedConcurrently(entries)
        || (hasOverlaps
            && new Field(Entries.removeOrphanFloors(entries.listOutline()), 0).hasNestedConflict());
  }

  /** Returns the stamp of the latest edit, or null unless the record was deleted concurrently. */
  static @Nullable Stamp findSurvivingEdit(CrdtRecord record) {

    if (!Existence.isDeletedConcurrently(record.openReader())) {
      return null;
    }
    Stamp visible = findLatestStamp(record.openReader().listAll());
    // Without a visible value, only a discarded one has survived.
    return visible != null ? visible : findLatestStamp(record.listStoredEntries());
  }

  private static @Nullable Stamp findLatestStamp(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> !entry.isFloor() && !entry.isResolution())
        .map(Entry::stamp)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
