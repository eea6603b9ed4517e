package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The kinds of a record's existence entries, which with its tombstones decide whether it is marked
 * {@code deleted_concurrently}.
 *
 * <p>Only a delete removes a {@link #CREATION}, so a record without one has survived a delete. A
 * {@code keep} lifts that mark with a confirmation. Each delete leaves a tombstone, which voids all
 * confirmations until a {@code keep} removes it. No read or digest includes a tombstone.
 */
enum Existence {
  /** Before format version 3, also written by some keeps. */
  CREATION,

  /** Written only before format version 4; see {@link Version3Existence}. */
  FIELD_CONFIRMATION,

  CONFIRMATION,

  /** The keep of an unmarked record. It survives a concurrent delete, and confirms nothing. */
  PRESENCE,

  /** Names the {@link RevertDots} of a revert that has added entries; see {@link UnreadRevert}. */
  REVERT;

  private static final List<byte[]> TOMBSTONE_PREFIXES =
      List.of(Version3Existence.TOMBSTONE_PREFIX, EntryKey.TOMBSTONE_KEY);

  private static final Existence[] VALUES = values();

  /** Returns the kind of an existence entry. */
  static Existence of(Entry entry) {
    return entry.valueLength() == 0 ? CREATION : entry.readValue().readEnum(VALUES);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored value.
  byte[] toValue() {
    return this == CREATION ? DeltaBuilder.NO_VALUE : new byte[] {(byte) ordinal()};
  }

  static boolean isRevert(Entry entry) {
    return entry.pathLength() == 0 && entry.getKind() == EntryKey.MARKER && of(entry) == REVERT;
  }

  static Set<Existence> listKinds(EntryReader entries) {
    Set<Existence> kinds = EnumSet.noneOf(Existence.class);
    byte[] key = EntryKey.EXISTENCE_KEY;
    // It is the lowest of all keys.
    for (int position = 0;
        entries.startsWith(position, key, 0, key.length);
        position = entries.getNextPosition(position)) {
      kinds.add(of(entries.getEntry(position)));
    }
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
                && Version3Existence.areFieldsConfirmed(entries, tombstones));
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
    return !tombstone.isRemoval()
        && !tombstone.isAccess()
        && !Version3Existence.isFromEdit(tombstone);
  }

  /** Returns the tombstone of a delete. Its value is its {@link Counters#getLastSequence}. */
  static Entry createTombstone(Stamp stamp) {
    byte[] value = new ByteWriter(Long.BYTES).writeVarLong(stamp.dot().sequence()).toByteArray();
    return Entry.of(EntryKey.TOMBSTONE_KEY, value, stamp);
  }

  static List<Entry> listTombstones(EntryReader entries) {
    List<Entry> tombstones = new ArrayList<>();
    for (byte[] prefix : TOMBSTONE_PREFIXES) {
      tombstones.addAll(entries.listWithOrphans(prefix));
    }
    return tombstones;
  }
}
