package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
 * <p>A first delete shows only in that a kept record has lost all its fields, which edits can do
 * too. So a keep, and each edit of such a record that only removes values, stores the hashes of the
 * entries that it leaves. The edit does so in a tombstone that voids nothing. An entry that all of
 * them left was deleted.
 */
enum Existence {
  /** Before format version 3, also written by some keeps. */
  CREATION,

  /** Void while the record has no field, unless edits have removed them. */
  FIELD_CONFIRMATION,

  CONFIRMATION,

  /** The keep of an unmarked record. It survives a concurrent delete, and confirms nothing. */
  PRESENCE;

  static final byte[] TOMBSTONE_PREFIX = {EntryKey.COUNTER};

  /** A keep or an edit stores the hashes of this many entries at most, the first in key order. */
  static final int MAX_HASH_COUNT = 64;

  private static final Existence[] VALUES = values();

  /** Returns the kind of an existence entry. */
  static Existence of(Entry entry) {
    return entry.valueLength() == 0 ? CREATION : entry.readValue().readEnum(VALUES);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored value.
  byte[] toValue() {
    return this == CREATION ? DeltaBuilder.NO_VALUE : new byte[] {(byte) ordinal()};
  }

  /** Returns the value of a {@link #FIELD_CONFIRMATION}. Without hashes, it confirms any entry. */
  static byte[] confirmEntries(List<Entry> remaining) {
    byte[] value = FIELD_CONFIRMATION.toValue();
    return remaining.size() < MAX_HASH_COUNT ? appendHashes(value, remaining) : value;
  }

  /** A hash omits the actor, which a rejoin can change, and the stamp of a total. */
  private static byte[] appendHashes(byte[] prefix, List<Entry> entries) {
    var writer = new ByteWriter().writeRaw(prefix).writeVarInt(entries.size());
    for (Entry entry : entries) {
      long stampHash = Summary.mixBits(entry.stamp().timestampMillis()) + entry.getDot().sequence();
      writer.writeLong(
          entry.isTotal()
              ? ContentDigest.hashBytes(entry.bytes(), entry.offset(), entry.keyLength())
              : Summary.hashId(Actor.getSite(entry.getDot().actor()), stampHash, entry.ordinal()));
    }
    return writer.toByteArray();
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
                && (entries.scan(EntryKey.EXISTENCE_KEY, entry -> entry.pathLength() == 0) != null
                    || entries.list(EntryKey.EXISTENCE_KEY).stream()
                        .anyMatch(
                            entry ->
                                of(entry) == FIELD_CONFIRMATION
                                    && isEmptiedByEdits(entry, tombstones))));
    return !isConfirmed || tombstones.stream().anyMatch(Existence::isFromDelete);
  }

  /** Returns whether no entry remained after both {@code confirmation} and all edits. */
  private static boolean isEmptiedByEdits(Entry confirmation, List<Entry> tombstones) {
    List<List<Long>> hashLists = new ArrayList<>();
    for (Entry tombstone : Entries.filter(tombstones, each -> !isFromDelete(each))) {
      hashLists.add(readHashes(new ByteReader(Counters.getAmount(tombstone).toByteArray())));
    }
    if (hashLists.isEmpty()) {
      return false;
    }
    if (confirmation.valueLength() > 1) {
      hashLists.add(readHashes(confirmation.readValue()));
    }
    return hashLists.getFirst().stream()
        .noneMatch(hash -> hashLists.stream().allMatch(hashes -> hashes.contains(hash)));
  }

  private static List<Long> readHashes(ByteReader value) {
    value.skip(1);
    return value.readList(ByteReader::readLong);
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

  /**
   * Returns the tombstone of an edit that leaves {@code remaining}, or of a delete if that is null.
   */
  static Entry createTombstone(Stamp stamp, @Nullable List<Entry> remaining) {
    byte[] totalKey = Counters.createTotalKey(EntryKey.ROOT_PATH, stamp.dot());
    byte[] amount = remaining == null ? new byte[] {0} : appendHashes(new byte[] {1}, remaining);
    return Counters.createFloor(Entry.of(totalKey, amount, stamp));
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
