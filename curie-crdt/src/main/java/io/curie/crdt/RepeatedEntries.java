package io.curie.crdt;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The entries of a write that two histories have applied under different dots. A rejoin drops one
 * copy, so what its history has removed must be removed from the kept copy too.
 *
 * <p>The kept copy's dots are unknown. Its entries are recognized by their paths and timestamps.
 *
 * @param fingerprints the results of {@link #listFingerprints} for the dropped copy
 * @param isDropped selects the dots of the dropped copy
 * @param mayBeKept selects the dots that the kept copy can have
 */
public record RepeatedEntries(
    Set<Long> fingerprints, Predicate<Dot> isDropped, Predicate<Dot> mayBeKept) {
  /** Replaces a total's timestamp, which changes with the next increment of its run. */
  private static final long ANY_TIMESTAMP = -1;

  /** Returns hashes of the entries whose dot {@code isWritten}. They depend on no value. */
  public static List<Long> listFingerprints(
      RecordKey key, CrdtRecord record, Predicate<Dot> isWritten) {
    Set<Long> fingerprints = new HashSet<>();
    for (Entry entry : listValues(record, isWritten)) {
      fingerprints.add(computeFingerprint(key, entry, entry.stamp().timestampMillis()));
      if (entry.isTotal()) {
        fingerprints.add(computeFingerprint(key, entry, ANY_TIMESTAMP));
      }
    }
    return fingerprints.stream().sorted().toList();
  }

  /**
   * Returns {@code target} without the entries of {@code kept}'s copy whose counterparts {@code
   * dropped} has removed.
   */
  public CrdtRecord removeReplacedEntries(
      RecordKey key, CrdtRecord target, CrdtRecord kept, CrdtRecord dropped) {
    Set<RemovedEntries.EntryId> ids =
        listReplacedEntries(key, kept, dropped).stream()
            .map(RemovedEntries.EntryId::of)
            .collect(Collectors.toSet());
    if (ids.isEmpty()) {
      return target;
    }
    VersionVector frontier = target.getFrontier();
    List<Entry> remaining =
        Entries.filter(
            target.listStoredEntries(), entry -> !ids.contains(RemovedEntries.EntryId.of(entry)));
    return target.join(
        frontier, RecordDiff.create(remaining, frontier, VersionVector.EMPTY), frontier);
  }

  /**
   * Returns whether a value that {@code dropped} has removed may remain in {@code kept}: in a total
   * with later increments, or under an event time, which other writes can have too.
   */
  public boolean mayKeepRemovedValue(RecordKey key, CrdtRecord kept, CrdtRecord dropped) {
    Set<ByteBuffer> liveKeys = collectLiveKeys(dropped);
    return listValues(removeReplacedEntries(key, kept, kept, dropped), mayBeKept).stream()
        .filter(entry -> !liveKeys.contains(getCommonKey(entry)))
        .anyMatch(
            entry ->
                hasFingerprint(
                    key, entry, entry.isTotal() ? ANY_TIMESTAMP : entry.stamp().timestampMillis()));
  }

  /** The keys were locked until the commit, so a matching write after the first is another one. */
  private List<Entry> listReplacedEntries(RecordKey key, CrdtRecord kept, CrdtRecord dropped) {
    List<Entry> values = listValues(kept, mayBeKept);
    long firstSequence =
        values.stream().mapToLong(entry -> entry.getDot().sequence()).min().orElse(0);
    List<Entry> copies =
        Entries.filter(
            values,
            entry ->
                entry.getDot().sequence() == firstSequence
                    && !entry.stamp().hasEventTime()
                    && hasFingerprint(key, entry, entry.stamp().timestampMillis()));
    Set<ByteBuffer> liveKeys = copies.isEmpty() ? Set.of() : collectLiveKeys(dropped);
    return Entries.filter(copies, entry -> !liveKeys.contains(getCommonKey(entry)));
  }

  private Set<ByteBuffer> collectLiveKeys(CrdtRecord dropped) {
    return listValues(dropped, isDropped).stream()
        .map(RepeatedEntries::getCommonKey)
        .collect(Collectors.toSet());
  }

  private boolean hasFingerprint(RecordKey key, Entry entry, long timestampMillis) {
    return fingerprints.contains(computeFingerprint(key, entry, timestampMillis));
  }

  private static List<Entry> listValues(CrdtRecord record, Predicate<Dot> filter) {
    return Entries.filter(
        record.listStoredEntries(),
        entry -> filter.test(entry.getDot()) && !entry.isFloor() && !entry.isResolution());
  }

  /** The copies of an increment belong to different runs. */
  private static ByteBuffer getCommonKey(Entry entry) {
    return ByteBuffer.wrap(
        entry.copyPrefix(entry.isTotal() ? entry.pathLength() + 1 : entry.keyLength()));
  }

  private static long computeFingerprint(RecordKey key, Entry entry, long timestampMillis) {
    return Hashing.murmur3_128()
        .newHasher()
        .putBytes(key.toBytes())
        .putBytes(entry.bytes(), entry.offset(), entry.pathLength() + 1)
        .putLong(timestampMillis)
        .hash()
        .asLong();
  }
}
