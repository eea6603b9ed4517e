package io.curie.crdt;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The deltas of {@code actor} among which two copies of a partition may fork, if their histories of
 * branches do not tell.
 *
 * @param lastCommonSequence the last delta that is proven to be the same in both copies
 * @param lastSequence the last sequence that both copies have used
 */
public record ForkRange(int actor, long lastCommonSequence, long lastSequence) {
  /** Returns this range without the deltas that the copies of one record prove to be common. */
  public ForkRange excludeCommonDeltas(CrdtRecord record, CrdtRecord other) {
    long commonSequence = lastCommonSequence;
    Set<Stamp> otherStamps = new HashSet<>();
    Map<Long, Long> otherRunEnds = new HashMap<>();
    for (Entry entry : other.listStoredEntries()) {
      otherStamps.add(entry.stamp());
      if (isInCommonRun(entry)) {
        otherRunEnds.merge(PrunedFloor.getRunId(entry), Counters.getLastSequence(entry), Math::max);
      }
    }
    for (Entry entry : record.listStoredEntries()) {
      // Two branches never write a record under one dot in the same millisecond.
      if (contains(entry.getDot()) && otherStamps.contains(entry.stamp())) {
        commonSequence = Math.max(commonSequence, entry.getDot().sequence());
      }
      // No run continues after a rollback.
      if (isInCommonRun(entry)) {
        long otherEnd = otherRunEnds.getOrDefault(PrunedFloor.getRunId(entry), 0L);
        commonSequence =
            Math.max(commonSequence, Math.min(otherEnd, Counters.getLastSequence(entry)));
      }
    }
    return new ForkRange(actor, commonSequence, lastSequence);
  }

  /** Returns whether the join of {@code record} depends on where the copies fork. */
  public boolean affectsRecord(CrdtRecord record) {
    return record.listStoredEntries().stream()
        .anyMatch(
            entry ->
                contains(entry.getDot())
                    || (entry.getKind() == EntryKey.COUNTER && contains(Counters.getRun(entry))));
  }

  private boolean isInCommonRun(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && Counters.getRunOwner(entry) == actor
        && Counters.getRun(entry).sequence() <= lastCommonSequence;
  }

  private boolean contains(Dot dot) {
    return dot.actor() == actor
        && dot.sequence() > lastCommonSequence
        && dot.sequence() <= lastSequence;
  }
}
