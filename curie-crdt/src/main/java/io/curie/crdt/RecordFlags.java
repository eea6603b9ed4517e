package io.curie.crdt;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bits of a record's header, which answer common questions without parsing its entries. */
final class RecordFlags {
  static final int IS_PRESENT = 1;
  static final int IS_ERASED = 1 << 1;
  static final int HAS_CONFLICTS = 1 << 2;
  static final int HAS_ORPHAN_FLOORS = 1 << 3;
  static final int IS_FRAGMENTED = 1 << 4;

  /** Some field has several values, which may be equal. */
  static final int HAS_OVERLAPS = 1 << 5;

  /** The header ends with {@link SuppressedEntries}. */
  static final int HAS_RESOLUTIONS = 1 << 6;

  /** Unset in the records of format versions 1 and 2, which may wrongly lack HAS_CONFLICTS. */
  static final int HAS_EXACT_FLAGS = 1 << 7;

  /** The result of {@link #tryCompute} if only {@link #compute} can decide. */
  static final int UNKNOWN = -1;

  private RecordFlags() {}

  /**
   * Like {@link #compute}, but decodes no top-level register or set. It decides the common cases,
   * in which any competing values are top-level registers.
   */
  static int tryCompute(SlotTable table, boolean hasResolutions) {
    byte[] bytes = table.getBytes();
    int flags = IS_PRESENT;
    boolean hasUnexplainedOverlap = false;
    boolean hasCreation = false;
    int orphanCount = 0;
    for (int index = 0; index < table.size(); index++) {
      int offset = table.getKeyOffset(index);
      if (bytes[offset] != EntryKey.CHILD) {
        if (bytes[offset] == EntryKey.ERASURE) {
          return UNKNOWN;
        }
        if (bytes[offset] == EntryKey.HISTORY) {
          return IS_PRESENT;
        }
        boolean isMarker = bytes[offset] == EntryKey.MARKER;
        hasCreation |= isMarker && table.getEndOffset(index) == offset + 1;
        orphanCount += !isMarker && table.getEntry(index).isFloor() ? 1 : 0;
        continue;
      }
      int previousOffset = index == 0 ? 0 : table.getKeyOffset(index - 1);
      boolean isFirst =
          index == 0 || !EntryKey.shareTopLevelField(bytes, previousOffset, bytes, offset);
      int pathLength = EntryKey.skipName(bytes, offset) - offset;
      int kind = bytes[offset + pathLength];
      boolean continuesKind = isFirst || bytes[previousOffset + pathLength] == kind;
      if (continuesKind && EntryKey.isTopLevelRegister(bytes, offset, table.getKeyLength(index))) {
        flags |= isFirst ? 0 : HAS_OVERLAPS | (repeatsValue(table, index) ? 0 : HAS_CONFLICTS);
      } else if (!continuesKind
          || (kind != EntryKey.ELEMENT
              && !Counters.isIncrement(bytes, offset + pathLength, table.getValueOffset(index)))) {
        Entry entry = table.getEntry(index);
        Entry previous = isFirst ? null : table.getEntry(index - 1);
        hasUnexplainedOverlap |= previous != null && Summary.isOverlap(previous, entry);
        orphanCount += entry.isOrphanAfter(previous) ? 1 : 0;
      }
    }
    if (orphanCount == table.size()) {
      return hasResolutions ? UNKNOWN : HAS_ORPHAN_FLOORS;
    }
    flags |= (orphanCount > 0 ? HAS_ORPHAN_FLOORS : 0) | (hasUnexplainedOverlap ? HAS_OVERLAPS : 0);
    // A record without any existence entry has survived a delete.
    flags |= bytes[table.getKeyOffset(0)] == EntryKey.MARKER ? 0 : HAS_CONFLICTS;
    return (flags & HAS_CONFLICTS) != 0 || (hasCreation && !hasUnexplainedOverlap)
        ? flags
        : UNKNOWN;
  }

  private static boolean repeatsValue(SlotTable table, int index) {
    return Arrays.equals(
        table.getBytes(),
        table.getValueOffset(index - 1),
        table.getEndOffset(index - 1),
        table.getBytes(),
        table.getValueOffset(index),
        table.getEndOffset(index));
  }

  /** Returns the flags that depend on the visible {@code entries}. */
  static int compute(EntryReader entries, Summary summary, boolean hasResolutions) {
    if (summary.visibleCount() == 0) {
      // A discard survives a concurrent delete, and users must be able to find what it stores.
      return (hasResolutions ? IS_PRESENT | HAS_CONFLICTS : 0)
          | (summary.orphanCount() > 0 ? HAS_ORPHAN_FLOORS : 0);
    }
    if (summary.visibleCount() == 1 && Entries.isErased(entries.getFragment(0))) {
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
