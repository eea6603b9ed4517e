package io.curie.crdt;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The kinds of a record's existence entries, which with its tombstones decide whether it is marked
 * {@code deleted_concurrently}.
 *
 * <p>Only a delete removes a {@link #CREATION}, so a record without one has survived a delete. A
 * {@code keep} lifts that mark with a confirmation. A delete that is concurrent with it may find
 * nothing to remove, so the delete of such a record leaves a tombstone, which voids all
 * confirmations until a {@code keep} removes it. A tombstone is stored as an orphan floor of the
 * root, which no read or digest includes.
 *
 * <p>An edit of such a record that only removes values leaves a tombstone too, with another amount.
 * It voids nothing, and shows that the record may have lost its last field without a delete.
 */
enum Existence {
  /** Before format version 3, also written by some keeps. */
  CREATION,

  /**
   * Void while the record has no field and no tombstone of an edit, which reveals a first delete.
   */
  FIELD_CONFIRMATION,

  CONFIRMATION,

  /** The keep of an unmarked record. It survives a concurrent delete, and confirms nothing. */
  PRESENCE;

  static final byte[] TOMBSTONE_PREFIX = {EntryKey.COUNTER};

  private static final Existence[] VALUES = values();

  /** Returns the kind of an existence entry. */
  static Existence of(Entry entry) {
    return entry.valueLength() == 0 ? CREATION : entry.readValue().readEnum(VALUES);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored value.
  byte[] toValue() {
    return this == CREATION ? DeltaBuilder.NO_VALUE : new byte[] {(byte) ordinal()};
  }

  static Set<Existence> listKinds(EntryReader entries) {
    Set<Existence> kinds = EnumSet.noneOf(Existence.class);
    entries.list(EntryKey.EXISTENCE_KEY).forEach(entry -> kinds.add(of(entry)));
    return kinds;
  }

  /** Returns whether a present record has survived a delete that no {@code keep} has overruled. */
  static boolean isDeletedConcurrently(EntryReader entries) {
    Set<Existence> kinds = listKinds(entries);
    if (kinds.contains(CREATION)) {
      return false;
    }
    List<Entry> tombstones = listTombstones(entries);
    boolean isConfirmed =
        kinds.contains(CONFIRMATION)
            || (kinds.contains(FIELD_CONFIRMATION)
                && (!tombstones.isEmpty()
                    || entries.scan(EntryKey.EXISTENCE_KEY, entry -> entry.pathLength() == 0)
                        != null));
    return !isConfirmed || tombstones.stream().anyMatch(Existence::isFromDelete);
  }

  /** Returns whether a tombstone can matter to a present record, or to a {@code keep} of it. */
  static boolean needsTombstones(EntryReader entries) {
    Set<Existence> kinds = listKinds(entries);
    return !kinds.contains(CREATION)
        || kinds.contains(CONFIRMATION)
        || kinds.contains(FIELD_CONFIRMATION);
  }

  static boolean isFromDelete(Entry tombstone) {
    return Counters.getAmount(tombstone).signum() == 0;
  }

  static Entry createTombstone(Stamp stamp, boolean isFromDelete) {
    byte[] totalKey = Counters.createTotalKey(EntryKey.ROOT_PATH, stamp.dot());
    return Counters.createFloor(
        Entry.of(totalKey, new byte[] {(byte) (isFromDelete ? 0 : 1)}, stamp));
  }

  static List<Entry> listTombstones(EntryReader entries) {
    List<Entry> tombstones = new ArrayList<>();
    for (int position = entries.findPosition(TOMBSTONE_PREFIX, 0, TOMBSTONE_PREFIX.length);
        entries.startsWith(position, TOMBSTONE_PREFIX, 0, TOMBSTONE_PREFIX.length);
        position = entries.getNextPosition(position)) {
      tombstones.add(entries.getEntry(position));
    }
    return tombstones;
  }
}
