package io.curie.crdt;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A counter as it would be without a job's resets, which are its assignments and removals. The
 * differences of the resets cannot be added up, because concurrent ones remove the same increments.
 */
final class FormerCounter {
  /** What the resets have observed of one run. */
  private static final class Run {
    Entry total;

    /** The highest floor of another writer. */
    @Nullable Entry formerFloor;

    /** The highest floor of any writer. */
    @Nullable Entry floor;

    Run(Entry total) {
      this.total = total;
    }

    void addEntries(@Nullable Entry lowerBound, List<Entry> entries) {
      if (lowerBound == null) {
        entries.add(total);
      } else if (Counters.getLastSequence(lowerBound) < Counters.getLastSequence(total)) {
        entries.addAll(List.of(total, lowerBound));
      }
    }
  }

  private final Map<byte[], Run> runs = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Entry> formerEntries = new ArrayList<>();
  private final List<Entry> remainingIncrements = new ArrayList<>();
  private final List<Entry> assignments = new ArrayList<>();

  /**
   * Replays the resets.
   *
   * @param resets the job's resets, the oldest first
   * @param foreignRemoved the entries that the resets of other writers have removed
   */
  FormerCounter(List<Slot> resets, List<Entry> foreignRemoved) {
    List<Entry> added = new ArrayList<>();
    for (Slot reset : resets) {
      observeRuns(Slot.subtract(reset.before(), added));
      raiseFloors(reset.listRemoved(), /* isForeign= */ false);
      assignments.removeIf(each -> Slot.subtract(List.of(each), reset.listRemoved()).isEmpty());
      List<Entry> assigned =
          Entries.filter(reset.listAdded(), each -> each.isTotal() && Counters.isAssignment(each));
      assignments.addAll(assigned);
      added.addAll(assigned);
    }
    raiseFloors(foreignRemoved, /* isForeign= */ true);
    for (Run run : runs.values()) {
      run.addEntries(run.formerFloor, formerEntries);
      if (!Counters.isAssignment(run.total)) {
        run.addEntries(run.floor, remainingIncrements);
      }
    }
  }

  /** Returns the sorted entries that the resets have observed, except for their own. */
  List<Entry> listEntries() {
    return formerEntries;
  }

  /** Returns the job's assignments that it has not replaced itself. */
  List<Entry> listAssignments() {
    return assignments;
  }

  /** Returns what a new assignment must add to the increments that the resets have left. */
  BigInteger getRemovedAmount() {
    return Counters.getValue(formerEntries).subtract(Counters.getValue(remainingIncrements));
  }

  Stamp getStamp() {
    return formerEntries.stream()
        .map(Entry::stamp)
        .max(Comparator.naturalOrder())
        .orElse(new Stamp(new Dot(0, 1), 0));
  }

  private void observeRuns(List<Entry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      Entry total = entries.get(index);
      if (!total.isTotal()) {
        continue;
      }
      Run run = runs.get(total.copyPrefix(total.keyLength()));
      if (run == null) {
        run = new Run(total);
        runs.put(total.copyPrefix(total.keyLength()), run);
        if (index + 1 < entries.size() && Counters.isSameRun(entries.get(index + 1), total)) {
          run.formerFloor = entries.get(index + 1);
          run.floor = run.formerFloor;
        }
      } else if (Counters.getLastSequence(total) > Counters.getLastSequence(run.total)) {
        run.total = total;
      }
    }
  }

  private void raiseFloors(List<Entry> removed, boolean isForeign) {
    for (Entry total : removed) {
      Run run = runs.get(total.copyPrefix(total.keyLength()));
      if (run != null) {
        Entry floor = Counters.createFloor(total);
        run.floor = selectHigherFloor(run.floor, floor);
        run.formerFloor = isForeign ? selectHigherFloor(run.formerFloor, floor) : run.formerFloor;
      }
    }
  }

  private static Entry selectHigherFloor(@Nullable Entry first, Entry second) {
    return first == null ? second : Counters.selectHigherFloor(first, second);
  }
}
