package io.curie.crdt;

import static io.curie.crdt.Existence.FIELD_CONFIRMATION;

import io.curie.crdt.RemovedEntries.EntryId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The confirmations and tombstones of format version 3, for its stored records and logged writes.
 *
 * <p>Its first delete of a record left no tombstone, and showed only in that a kept record had lost
 * all its fields, which edits can do too. So a keep, and each edit of such a record that only
 * removes values, stores the hashes of the entries that it leaves. The edit does so in a tombstone
 * that voids nothing. An entry that all of them left was deleted. These tombstones are stored as
 * orphan floors of the root.
 */
final class Version3Existence {
  static final byte[] TOMBSTONE_PREFIX = {EntryKey.COUNTER};

  /** A keep or an edit stores the hashes of this many entries at most, the first in key order. */
  private static final int MAX_HASH_COUNT = 64;

  private Version3Existence() {}

  /** Returns the value of a field confirmation. Without hashes, it confirms any entry. */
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

  /** Returns whether the field confirmations of a record that has some are valid. */
  static boolean areFieldsConfirmed(EntryReader entries, List<Entry> tombstones) {
    return entries.scan(EntryKey.EXISTENCE_KEY, entry -> entry.pathLength() == 0) != null
        || entries.list(EntryKey.EXISTENCE_KEY).stream()
            .anyMatch(
                entry ->
                    Existence.of(entry) == FIELD_CONFIRMATION
                        && isEmptiedByEdits(entry, tombstones));
  }

  /** Returns whether no entry remained after both {@code confirmation} and all edits. */
  private static boolean isEmptiedByEdits(Entry confirmation, List<Entry> tombstones) {
    List<List<Long>> hashLists = new ArrayList<>();
    for (Entry tombstone : Entries.filter(tombstones, Version3Existence::isFromEdit)) {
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

  static boolean isFromEdit(Entry tombstone) {
    return tombstone.getKind() == EntryKey.COUNTER && Counters.getAmount(tombstone).signum() != 0;
  }

  /**
   * Returns the tombstone of an edit that leaves {@code remaining}, or of a delete if that is null.
   */
  static Entry createTombstone(Stamp stamp, @Nullable List<Entry> remaining) {
    byte[] totalKey = Counters.createTotalKey(EntryKey.ROOT_PATH, stamp.dot());
    byte[] amount = remaining == null ? new byte[] {0} : appendHashes(new byte[] {1}, remaining);
    return Counters.createFloor(Entry.of(totalKey, amount, stamp));
  }

  /** Returns the first {@link #MAX_HASH_COUNT} values that a delta does not remove or discard. */
  static List<Entry> listRemainingEntries(
      EntryReader reader, List<Entry> added, List<Entry> removed) {
    Set<EntryId> removedIds =
        removed.stream().map(EntryId::of).collect(Collectors.toCollection(HashSet::new));
    for (Entry resolution : Entries.filter(added, Entry::isResolution)) {
      Resolution.of(resolution)
          .selectDiscarded(reader.list(resolution.copyPrefix(resolution.pathLength())))
          .forEach(entry -> removedIds.add(EntryId.of(entry)));
    }
    List<Entry> remaining = new ArrayList<>();
    reader.scan(
        EntryKey.ROOT_PATH,
        entry -> {
          if (entry.getDataSize() > 0 && !removedIds.contains(EntryId.of(entry))) {
            remaining.add(entry);
          }
          return remaining.size() < MAX_HASH_COUNT;
        });
    return remaining;
  }
}
