package io.curie.crdt;

import com.google.common.collect.Lists;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.nio.ByteBuffer;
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
 * value   = varint(0, or 1 after a revert) bytes(details) amount
 * details = list(long(hash of an element's term)) [long(id of the write's job)]
 * </pre>
 *
 * The amount is 0, or 1 plus the sequence of the writer's last change if the write changed nothing.
 */
final class ElementTombstones {
  /** A record retains the tombstones of this many elements, those with the latest event times. */
  static final int MAX_ELEMENT_COUNT = 256;

  private static final long NO_JOB_ID = 0;

  private record JobRemoval(long jobId, ByteBuffer path, long hash) {}

  private ElementTombstones() {}

  /** Returns the tombstone of the {@code elements} of the set at {@code path}. */
  static Entry createTombstone(byte[] path, List<Entry> elements, Stamp stamp) {
    List<Entry> retained = elements.subList(0, Math.min(elements.size(), MAX_ELEMENT_COUNT));
    return Entry.of(
        Counters.createElementTombstoneKey(path, stamp.dot()),
        encodeValue(0, Lists.transform(retained, ElementTombstones::hashElement), NO_JOB_ID, 0),
        stamp);
  }

  /** Returns {@code tombstone} for a write that changes nothing after {@code lastChange}. */
  static Entry addLastChange(Entry tombstone, long lastChange) {
    return Entry.of(
        tombstone.copyPrefix(tombstone.keyLength()),
        encodeValue(0, listHashes(tombstone), NO_JOB_ID, lastChange + 1),
        tombstone.stamp());
  }

  /** Returns {@code tombstone} without its job and its last change. */
  static Entry keepOnlyHashes(Entry tombstone) {
    return Entry.of(
        tombstone.copyPrefix(tombstone.keyLength()),
        encodeValue(0, listHashes(tombstone), NO_JOB_ID, 0),
        tombstone.stamp());
  }

  /** Returns {@code delta} with the id of {@code job} in each tombstone that it writes. */
  static Delta addJob(Delta delta, String job) {
    if (!delta.hasKind(EntryKey.COUNTER)
        || delta.listEntries().stream().noneMatch(ElementTombstones::isEffective)) {
      return delta;
    }
    long jobId = JobBases.computeJobId(job);
    List<Entry> entries = new ArrayList<>(delta.listEntries());
    entries.replaceAll(
        entry ->
            isEffective(entry)
                ? Entry.of(
                    entry.copyPrefix(entry.keyLength()),
                    encodeValue(0, listHashes(entry), jobId, Counters.getAmount(entry).longValue()),
                    entry.stamp())
                : entry);
    return delta.replaceContent(delta.listClearedPrefixes(), entries);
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
        encodeValue(1, List.of(), NO_JOB_ID, 0),
        RevertPlan.UNTIMED_STAMP);
  }

  /** Returns a test of whether the set at {@code path} has lost an element after the time. */
  static Predicate<Value> matchRemoved(CrdtRecord record, byte[] path, long timeMillis) {
    Set<Long> hashes = collectHashes(record, path, timeMillis + 1, /* includesJobs= */ true);
    return element -> !hashes.isEmpty() && hashes.contains(hashTerm(TermCodec.encode(element)));
  }

  /**
   * Returns the {@code elements} of the set at {@code path} without a tombstone since the time.
   * That of a job does not count, because a revert may replace it.
   */
  static List<Entry> selectUnrecorded(
      CrdtRecord record, byte[] path, List<Entry> elements, long timeMillis) {
    Set<Long> hashes = collectHashes(record, path, timeMillis, /* includesJobs= */ false);
    return Entries.filter(elements, element -> !hashes.contains(hashElement(element)));
  }

  private static Set<Long> collectHashes(
      CrdtRecord record, byte[] path, long firstMillis, boolean includesJobs) {
    Set<Long> hashes = new HashSet<>();
    for (Entry tombstone : listEntries(record, Counters.createElementTombstonePrefix(path))) {
      if (record.isPresent()
          && tombstone.stamp().getTimeMillis() >= firstMillis
          && (includesJobs || getJobId(tombstone) == NO_JOB_ID)) {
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
    List<Entry> tombstones = Entries.filter(entries, ElementTombstones::isEffective);
    if (tombstones.isEmpty() || entries.stream().allMatch(Entry::isFloor)) {
      return retained;
    }
    tombstones.sort(Comparator.comparing(Entry::stamp).reversed());
    Set<JobRemoval> jobRemovals = new HashSet<>();
    for (int index = 0, count = 0;
        index < tombstones.size() && count < MAX_ELEMENT_COUNT;
        index++) {
      Entry tombstone = tombstones.get(index);
      List<Long> hashes = listHashes(tombstone);
      long jobId = getJobId(tombstone);
      var path = ByteBuffer.wrap(tombstone.copyPrefix(tombstone.pathLength()));
      // A job's repetition of a removal must not displace the tombstones of other elements.
      if (jobId == NO_JOB_ID
          || jobRemovals.addAll(
              Lists.transform(hashes, hash -> new JobRemoval(jobId, path, hash)))) {
        retained.add(tombstone);
        count += hashes.size();
      }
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

  private static long getJobId(Entry tombstone) {
    ByteReader details = Counters.readDetails(tombstone);
    details.skip(details.readCount() * Long.BYTES);
    return details.hasRemaining() ? details.readLong() : NO_JOB_ID;
  }

  private static byte[] encodeValue(int version, List<Long> hashes, long jobId, long amount) {
    var details = new ByteWriter().writeList(hashes, (hash, output) -> output.writeLong(hash));
    if (jobId != NO_JOB_ID) {
      details.writeLong(jobId);
    }
    return Counters.appendDetails(
        new ByteWriter().writeVarLong(version), details.toByteArray(), BigInteger.valueOf(amount));
  }
}
