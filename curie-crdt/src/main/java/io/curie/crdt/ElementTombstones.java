package io.curie.crdt;

import com.google.common.collect.Lists;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The times at which messages have removed set elements, so that an older message does not add them
 * again. One write's tombstone of a set has only hashes. It is an orphan floor, so no read, digest
 * or context has it.
 *
 * <p>No write can remove a floor. A revert replaces the tombstone by a higher floor without hashes.
 *
 * <pre>
 * value = varint(0, or 1 after a revert) bytes(list(long(hash of an element's term))) amount
 * </pre>
 *
 * The amount is 0, or 1 plus the sequence of the writer's last change if the write changed nothing.
 */
final class ElementTombstones {
  /** A record retains the tombstones of this many elements, those with the latest event times. */
  static final int MAX_ELEMENT_COUNT = 256;

  private ElementTombstones() {}

  /** Returns the tombstone of the {@code elements} of the set at {@code path}. */
  static Entry createTombstone(byte[] path, List<Entry> elements, Stamp stamp) {
    List<Entry> retained = elements.subList(0, Math.min(elements.size(), MAX_ELEMENT_COUNT));
    return Entry.of(
        Counters.createElementTombstoneKey(path, stamp.dot()),
        encodeValue(0, Lists.transform(retained, ElementTombstones::hashElement), 0),
        stamp);
  }

  /** Returns {@code tombstone} for a write that changes nothing after {@code lastChange}. */
  static Entry addLastChange(Entry tombstone, long lastChange) {
    return Entry.of(
        tombstone.copyPrefix(tombstone.keyLength()),
        encodeValue(0, listHashes(tombstone), lastChange + 1),
        tombstone.stamp());
  }

  /** Returns the sequence of {@link #addLastChange}, if {@code floor} has one. */
  static OptionalLong findLastChange(Entry floor) {
    long amount = Counters.isElementTombstone(floor) ? Counters.getAmount(floor).longValue() : 0;
    return amount == 0 ? OptionalLong.empty() : OptionalLong.of(amount - 1);
  }

  /** Returns the floor that replaces {@code tombstone}. */
  static Entry createReplacement(Entry tombstone) {
    return Entry.of(
        tombstone.copyPrefix(tombstone.keyLength()),
        encodeValue(1, List.of(), 0),
        RevertPlan.UNTIMED_STAMP);
  }

  /** Returns a test of whether the set at {@code path} has lost an element after the time. */
  static Predicate<Value> matchRemoved(CrdtRecord record, byte[] path, long timeMillis) {
    Set<Long> hashes = collectHashes(record, path, timeMillis + 1);
    return element -> !hashes.isEmpty() && hashes.contains(hashTerm(TermCodec.encode(element)));
  }

  /** Returns the {@code elements} of the set at {@code path} without a tombstone since the time. */
  static List<Entry> selectUnrecorded(
      CrdtRecord record, byte[] path, List<Entry> elements, long timeMillis) {
    Set<Long> hashes = collectHashes(record, path, timeMillis);
    return Entries.filter(elements, element -> !hashes.contains(hashElement(element)));
  }

  private static Set<Long> collectHashes(CrdtRecord record, byte[] path, long firstMillis) {
    Set<Long> hashes = new HashSet<>();
    for (Entry tombstone : listEntries(record, Counters.createElementTombstonePrefix(path))) {
      if (record.isPresent() && tombstone.stamp().getTimeMillis() >= firstMillis) {
        hashes.addAll(listHashes(tombstone));
      }
    }
    return hashes;
  }

  /** Returns the tombstones with {@code prefix} that no revert has replaced. */
  static List<Entry> listEntries(CrdtRecord record, byte[] prefix) {
    List<Entry> tombstones = new ArrayList<>();
    EntryReader reader = record.openReader();
    for (int position = reader.findPosition(prefix, 0, prefix.length);
        record.hasOrphanFloors() && reader.startsWith(position, prefix, 0, prefix.length);
        position = reader.getNextPosition(position)) {
      Entry entry = reader.getEntry(position);
      if (isEffective(entry)) {
        tombstones.add(entry);
      }
    }
    return tombstones;
  }

  /** Returns the tombstones among a record's stored {@code entries} that must not be pruned. */
  static Set<Entry> selectRetained(List<Entry> entries) {
    Set<Entry> retained = new TreeSet<>();
    if (entries.stream().allMatch(Entry::isFloor)) {
      return retained;
    }
    List<Entry> tombstones = Entries.filter(entries, ElementTombstones::isEffective);
    tombstones.sort(Comparator.comparing(Entry::stamp).reversed());
    for (int index = 0, count = 0;
        index < tombstones.size() && count < MAX_ELEMENT_COUNT;
        index++) {
      retained.add(tombstones.get(index));
      count += listHashes(tombstones.get(index)).size();
    }
    return retained;
  }

  private static boolean isEffective(Entry entry) {
    return Counters.isElementTombstone(entry) && Counters.getLastSequence(entry) == 0;
  }

  private static long hashElement(Entry element) {
    ByteReader term = element.readKeySuffix();
    return hashTerm(term.readRaw(term.remaining()));
  }

  private static long hashTerm(byte[] term) {
    return ContentDigest.hashBytes(term, 0, term.length);
  }

  private static List<Long> listHashes(Entry tombstone) {
    return Counters.readDetails(tombstone).readList(ByteReader::readLong);
  }

  private static byte[] encodeValue(int version, List<Long> hashes, long amount) {
    var details = new ByteWriter().writeList(hashes, (hash, output) -> output.writeLong(hash));
    return Counters.appendDetails(
        new ByteWriter().writeVarLong(version), details.toByteArray(), BigInteger.valueOf(amount));
  }
}
