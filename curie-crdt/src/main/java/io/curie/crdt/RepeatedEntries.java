package io.curie.crdt;

import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The entries of a write that two histories have applied under different dots. A rejoin drops the
 * repetition, so what its history has done to them must be done to the original too.
 *
 * <p>The original was its record's first write after {@code commonSequence}, because the key was
 * locked. Its entries are recognized by their paths and by {@code originalFirstSequence}, or else
 * by their timestamps or a sequence that no later write can have.
 *
 * @param fingerprints the results of {@link #listFingerprints} for the repetition
 * @param droppedDots the dots of the repetition
 * @param mayBeKept selects the dots that the original can have
 * @param originalActor the actor of the dots that follow {@code commonSequence} in its history
 * @param commonSequence the last delta that both histories have
 * @param originalFirstSequence the first delta of the original commit, or 0 if it is unknown
 */
public record RepeatedEntries(
    Set<Long> fingerprints,
    Set<Dot> droppedDots,
    Predicate<Dot> mayBeKept,
    int originalActor,
    long commonSequence,
    long originalFirstSequence) {
  /** Replaces the timestamp in the fingerprint of a field that the write has incremented. */
  static final long INCREMENTED = -1;

  /** The same, if no event time has kept the original from continuing an existing run. */
  static final long CONTINUES_RUN = -2;

  /**
   * A joined record.
   *
   * @param isExact false if it may have a value that the dropped history had removed or replaced
   */
  public record Result(CrdtRecord record, boolean isExact) {}

  /**
   * Returns hashes of the entries whose dot {@code isWritten}. They depend on no value.
   *
   * @param skippedCount the number of deltas between the last common one and the repetition
   */
  public static List<Long> listFingerprints(
      RecordKey key, CrdtRecord record, Predicate<Dot> isWritten, long skippedCount) {
    Set<Long> fingerprints = new HashSet<>();
    List<Entry> entries = record.listStoredEntries();
    for (Entry entry : selectValues(entries, isWritten)) {
      fingerprints.add(computeFingerprint(key, entry, entry.stamp().timestampMillis()));
      if (entry.isTotal() || entry.stamp().hasEventTime()) {
        long minSequence = entry.getDot().sequence() - skippedCount;
        fingerprints.add(computeFingerprint(key, entry, encodeMinSequence(minSequence)));
      }
      if (isContinuableTotal(entry)) {
        fingerprints.add(computeFingerprint(key, entry, INCREMENTED));
        if (Entries.selectPrefix(entries, entry.copyPrefix(entry.pathLength() + 1)).stream()
            .filter(other -> other.isTotal() && other.getDot().actor() == entry.getDot().actor())
            .noneMatch(other -> other.stamp().hasLaterEventThan(entry.stamp()))) {
          fingerprints.add(computeFingerprint(key, entry, CONTINUES_RUN));
        }
      }
    }
    return fingerprints.stream().sorted().toList();
  }

  /**
   * Returns whether only its sequence can identify the entries of a write: those with an event
   * time, and a new run, whose timestamp the next increment replaces.
   *
   * @param record the record after {@code mutation}
   * @param firstDot the first dot of the write's commit
   */
  public static boolean needsSequence(Mutation mutation, CrdtRecord record, Dot firstDot) {
    Mutation.Restricted restricted = Mutation.findRestricted(mutation);
    Mutation write = restricted == null ? Mutation.withoutHistory(mutation) : restricted.mutation();
    return write instanceof Mutation.Timed
        || record.openReader().listCounterEntries().stream()
            .filter(RepeatedEntries::isContinuableTotal)
            .map(Counters::getRun)
            .anyMatch(
                run -> run.actor() == firstDot.actor() && run.sequence() >= firstDot.sequence());
  }

  /** Returns whether the original commit is known to have the delta with {@code sequence}. */
  boolean isOriginalSequence(long sequence) {
    // Both commits have as many deltas, and the last dropped one only describes the repetition.
    return originalFirstSequence > 0
        && sequence >= originalFirstSequence
        && sequence < originalFirstSequence + droppedDots.size() - 1;
  }

  /** Returns these entries for a kept copy whose dots {@code forks} have renamed. */
  public RepeatedEntries renameOriginal(List<Fork> forks) {
    VersionVector sequences = VersionVector.EMPTY.with(originalActor, commonSequence + 1);
    for (Fork fork : forks) {
      sequences = fork.rename(sequences);
    }
    int actor = originalActor;
    for (int index = 0; index < sequences.size(); index++) {
      actor = sequences.getCounter(index) > commonSequence ? sequences.getActor(index) : actor;
    }
    return new RepeatedEntries(
        fingerprints, droppedDots, mayBeKept, actor, commonSequence, originalFirstSequence);
  }

  /**
   * Applies to the original in {@code joined} what {@code dropped} has done to the repetition.
   *
   * @param kept the whole record of the original's history, with the dots of {@code joined}
   * @param prunedFloors by run id, the floors that the dropped copy has pruned
   * @param newDot a dot that the cluster lacks, for new entries
   * @param isNew whether the cluster lacks a dot, so that its entries may still be changed
   */
  public Result transferChanges(
      RecordKey key,
      CrdtRecord joined,
      RecordDiff kept,
      CrdtRecord dropped,
      Map<Long, PrunedFloor> prunedFloors,
      Dot newDot,
      Predicate<Dot> isNew) {
    if (joined.isErased()) {
      return new Result(joined, true);
    }
    return new RepetitionMerge(
            this, key, kept.getNewEntries(), dropped.listStoredEntries(), prunedFloors)
        .transferChanges(joined, newDot, isNew);
  }

  /** Returns whether the repetition has an entry like {@code entry} with {@code property}. */
  boolean hasFingerprint(RecordKey key, Entry entry, long property) {
    return fingerprints.contains(computeFingerprint(key, entry, property));
  }

  /** Returns the property of an entry whose original has at least {@code sequence}. */
  static long encodeMinSequence(long sequence) {
    return CONTINUES_RUN - sequence;
  }

  static List<Entry> selectValues(List<Entry> entries, Predicate<Dot> filter) {
    return Entries.filter(
        entries, entry -> filter.test(entry.getDot()) && !entry.isFloor() && !entry.isResolution());
  }

  static boolean isContinuableTotal(Entry entry) {
    return entry.isTotal() && Counters.isContinuable(entry);
  }

  private static long computeFingerprint(RecordKey key, Entry entry, long property) {
    return Hashing.murmur3_128()
        .newHasher()
        .putBytes(key.toBytes())
        .putBytes(entry.bytes(), entry.offset(), entry.pathLength() + 1)
        .putLong(property)
        .hash()
        .asLong();
  }
}
