package io.curie.crdt;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the runs of a record's counters that the write with {@code stamp} continues or includes.
 */
record CounterRuns(CrdtRecord record, Mutation.Rules rules, Stamp stamp) {
  /**
   * An increment replaces the stamp of the total that it continues. So it leaves this actor's total
   * with the latest event time to later events, and an actor needs at most two runs of messages.
   * The time of a cancelled increment does not count. Since format version 6, other increments have
   * a third run.
   */
  @Nullable Entry findContinuedTotal(List<Entry> entries, long restartSequence) {
    Entry continued = null;
    Entry latest = null;
    for (Entry entry : entries) {
      if (entry.isTotal()
          && entry.getDot().actor() == stamp.dot().actor()
          && entry.getDot().sequence() > restartSequence
          && Counters.isContinuable(entry)
          && (rules.isBeforeVersion6() || entry.stamp().hasEventTime() == stamp.hasEventTime())) {
        if (rules.isBeforeVersion5()
            || !entry.stamp().hasLaterEventThan(stamp)
            || !Subtraction.omitCancelledTotals(entries).contains(entry)) {
          return entry;
        }
        if (latest == null || entry.stamp().compareTo(latest.stamp()) > 0) {
          continued = latest;
          latest = entry;
        } else {
          continued = entry;
        }
      }
    }
    return continued;
  }

  /** Returns the value of the total that adds {@code amount} to {@code total}. */
  byte[] encodeNextTotal(List<Entry> counter, Entry total, BigInteger amount) {
    BigInteger sum = Counters.getAmount(total).add(amount);
    return needsTimes(counter, total)
        ? IncrementTimes.encodeNextTotal(total, sum, stamp, listRetractionTimes(total))
        : sum.toByteArray();
  }

  /** Returns whether a retraction may have to divide the run that continues {@code total}. */
  private boolean needsTimes(List<Entry> counter, Entry total) {
    return !rules.isBeforeVersion5()
        && (stamp.hasEventTime()
            || total.stamp().hasEventTime()
            || IncrementTimes.hasTimes(total)
            || !listRetractionTimes(total).isEmpty()
            || (!rules.isBeforeVersion6() && followsMessage(counter, total)));
  }

  /** Returns whether a message has incremented the counter of {@code total}, or retracted it. */
  private boolean followsMessage(List<Entry> counter, Entry total) {
    SuppressedEntries suppressed = record.getSuppressedEntries();
    return counter.stream().anyMatch(entry -> entry.stamp().hasEventTime())
        || (!suppressed.isEmpty()
            && !Retractions.listTimes(suppressed::list, total.copyPrefix(total.pathLength()))
                .isEmpty());
  }

  private List<Long> listRetractionTimes(Entry total) {
    return record.hasConflicts()
        ? Retractions.listTimes(record.openReader()::list, total.copyPrefix(total.pathLength()))
        : List.of();
  }

  /**
   * Returns floors for the increments in the number of the {@code observed} entries. An assignment
   * or base among them may stand for a run that was discarded at the read, and can return.
   */
  List<Entry> createIncludedFloors(byte[] path, List<Entry> observed) {
    Set<Entry> included = new TreeSet<>(Entry::compareKey);
    included.addAll(Counters.createFloors(observed));
    if (!rules.isBeforeVersion5()) {
      for (Entry assignment : Entries.filter(observed, Counters::isAssignment)) {
        Counters.listIncludedFloors(assignment).stream()
            .filter(floor -> Counters.isContinuable(floor) && !included.contains(floor))
            .filter(floor -> hasStoredTotal(path, floor))
            .forEach(included::add);
      }
    }
    return List.copyOf(included);
  }

  private boolean hasStoredTotal(byte[] path, Entry floor) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.COUNTER);
    return Stream.concat(
            record.openReader().list(prefix).stream(),
            record.getSuppressedEntries().list(prefix).stream())
        .anyMatch(entry -> entry.isTotal() && Counters.isSameRun(entry, floor));
  }
}
