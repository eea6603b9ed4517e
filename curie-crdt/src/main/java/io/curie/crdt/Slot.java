package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries that hold one register, object marker, set element or counter, before and after a
 * write.
 *
 * @param key their common key, or for a counter its path and kind
 */
record Slot(byte[] key, int pathLength, List<Entry> before, List<Entry> after) {

  /** Groups two sorted lists of entries. The result is sorted too. */
  static List<Slot> groupEntries(List<Entry> before, List<Entry> after) {
    List<Slot> slots = new ArrayList<>();
    int beforeIndex = 0;
    int afterIndex = 0;
    while (beforeIndex < before.size() || afterIndex < after.size()) {
      boolean isBeforeNext =
          afterIndex == after.size()
              || (beforeIndex < before.size()
                  && before.get(beforeIndex).compareKey(after.get(afterIndex)) <= 0);
      Entry first = isBeforeNext ? before.get(beforeIndex) : after.get(afterIndex);
      byte[] key = getKey(first);
      int beforeEnd = findEnd(before, beforeIndex, key);
      int afterEnd = findEnd(after, afterIndex, key);
      slots.add(
          new Slot(
              key,
              first.pathLength(),
              before.subList(beforeIndex, beforeEnd),
              after.subList(afterIndex, afterEnd)));
      beforeIndex = beforeEnd;
      afterIndex = afterEnd;
    }
    return slots;
  }

  static byte[] getKey(Entry entry) {
    return entry.copyPrefix(
        entry.getKind() == EntryKey.COUNTER ? entry.pathLength() + 1 : entry.keyLength());
  }

  private static int findEnd(List<Entry> entries, int start, byte[] key) {
    int end = start;
    while (end < entries.size() && entries.get(end).startsWith(key)) {
      end++;
    }
    return end;
  }

  /** Returns whether two entries of one slot are the same, even if a rejoin has renamed one. */
  static boolean isSameEntry(Entry first, Entry second) {
    Dot dot = first.getDot();
    return dot.sequence() == second.getDot().sequence()
        && Actor.getSite(dot.actor()) == Actor.getSite(second.getDot().actor())
        && first.stamp().timestampMillis() == second.stamp().timestampMillis()
        && first.ordinal() == second.ordinal();
  }

  /** Returns the {@code entries} of one slot that {@code others} lacks. */
  static List<Entry> subtract(List<Entry> entries, List<Entry> others) {
    return Entries.filter(
        entries, entry -> others.stream().noneMatch(other -> isSameEntry(entry, other)));
  }

  int getKind() {
    return key[pathLength];
  }

  FieldPath getField() {
    return EntryKey.decodePath(key, 0, pathLength);
  }

  boolean isChanged() {
    return !Entries.isPairwise(before, after, Entry::hasSameId);
  }

  List<Entry> listAdded() {
    return subtract(after, before);
  }

  List<Entry> listRemoved() {
    return subtract(before, after);
  }

  /** Returns whether the value of a counter with the sorted {@code entries} has this increment. */
  boolean isCountedIn(List<Entry> entries) {
    Entry floor = Counters.createFloor(listAdded().getFirst());
    return !Counters.listRemainingRun(floor, entries).isEmpty()
        && entries.stream()
            .filter(entry -> entry.isTotal() && Counters.isAssignment(entry))
            .flatMap(assignment -> Counters.listIncludedFloors(assignment).stream())
            .noneMatch(
                included ->
                    Counters.isSameRun(included, floor)
                        && Counters.getLastSequence(included) >= Counters.getLastSequence(floor));
  }

  /** Returns whether the write has only incremented a counter. */
  boolean isIncrement() {
    return getKind() == EntryKey.COUNTER
        && Entries.subtractKeys(before, after).isEmpty()
        && !listAdded().isEmpty()
        && listAdded().stream().allMatch(entry -> entry.isTotal() && !Counters.isAssignment(entry));
  }
}
